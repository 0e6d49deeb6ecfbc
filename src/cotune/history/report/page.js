const filter = document.getElementById("filter");
const ofJobs = [...document.querySelectorAll("[data-job]")];

// A job's whole name picks that job alone; any other text picks every name that holds it.
function showMatchingJobs() {
  const exact = ofJobs.some((element) => element.dataset.job === filter.value);
  const wanted = filter.value.toLowerCase();
  for (const element of ofJobs) {
    const name = element.dataset.job;
    element.hidden = exact ? name !== filter.value : !name.toLowerCase().includes(wanted);
  }
  history.replaceState(null, "", "#" + new URLSearchParams(wanted && { job: filter.value }));
}

filter.addEventListener("input", showMatchingJobs);
for (const button of document.querySelectorAll("button.name")) {
  button.addEventListener("click", () => {
    filter.value = filter.value === button.textContent ? "" : button.textContent;
    showMatchingJobs();
  });
}

filter.value = new URLSearchParams(location.hash.slice(1)).get("job") ?? "";
if (filter.value) showMatchingJobs();

if (document.body.dataset.refresh) {
  const reloadUnlessTyping = () => document.activeElement === filter || location.reload();
  setInterval(reloadUnlessTyping, 1000 * document.body.dataset.refresh);
}
