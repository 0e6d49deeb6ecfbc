const PATIENCE_MS = 3000;
const filter = document.getElementById("filter");
const allJobs = document.getElementById("all-jobs");
const main = () => document.querySelector("main");

// A job's whole name picks that job alone; any other text picks every name that holds it.
function showMatchingJobs() {
  const ofJobs = [...document.querySelectorAll("[data-job]")];
  const exact = ofJobs.some((element) => element.dataset.job === filter.value);
  const wanted = filter.value.toLowerCase();
  for (const element of ofJobs) {
    const name = element.dataset.job;
    element.hidden = exact ? name !== filter.value : !name.toLowerCase().includes(wanted);
  }
  allJobs.hidden = !wanted;
}

// Each choice of job is a place to go Back to. Typing a filter makes only one.
function choose(name, typed = false) {
  const url = new URL(location);
  url.hash = new URLSearchParams(name && { job: name });
  history[typed && history.state?.typed ? "replaceState" : "pushState"]({ typed }, "", url);
  followAddress();
}

function followAddress() {
  filter.value = new URLSearchParams(location.hash.slice(1)).get("job") ?? "";
  showMatchingJobs();
}

filter.addEventListener("input", () => choose(filter.value, true));
allJobs.addEventListener("click", () => choose(""));
document.addEventListener("click", ({ target }) => {
  if (!target.matches("button.name")) return;
  choose(filter.value === target.textContent ? "" : target.textContent);
  scrollTo(0, 0);
});
addEventListener("popstate", followAddress);
followAddress();

// The rest keeps a live page up to date in place, from whichever replica leads.
const settings = () => JSON.parse(main().dataset.live);
let drawnAt = main().dataset.live && settings().leads ? Date.now() : null;
let source = location.origin;

async function fetchFrom(origin) {
  const url = new URL(origin === location.origin ? location.pathname : "/", origin);
  const jobs = filter.value || new URLSearchParams(location.search).get("jobs");
  url.search = new URLSearchParams(jobs ? { jobs } : {});
  const headers = { "Cotune-Pass": settings().viewing_pass };
  const answer = await fetch(url, { headers, signal: AbortSignal.timeout(3 * PATIENCE_MS) });
  if (!answer.ok) throw new Error(answer.statusText);
  const page = new DOMParser().parseFromString(await answer.text(), "text/html");
  if (!page.querySelector("main[data-live]")) throw new Error("not a report");
  return [origin, page];
}

function redraw(page) {
  const tables = () => [...document.querySelectorAll(".scroll")];
  const places = new Map(tables().map((t) => [t.parentNode.id, [t.scrollLeft, t.scrollTop]]));
  const [x, y] = [scrollX, scrollY];
  main().replaceWith(page.querySelector("main"));
  document.getElementById("subtitle").textContent = page.getElementById("subtitle").textContent;
  showMatchingJobs();
  for (const table of tables()) table.scrollTo(...(places.get(table.parentNode.id) ?? [0, 0]));
  scrollTo(x, y);
}

async function refresh() {
  const asked = Date.now();
  const last = fetchFrom(source);
  const slow = new Promise((resolve) => setTimeout(resolve, PATIENCE_MS));
  // The others are asked only once the last leader has refused, or is slow.
  const needed = Promise.race([last.then(() => false, () => true), slow.then(() => true)]);
  const others = [...new Set([location.origin, ...settings().replicas])]
    .filter((origin) => origin !== source)
    .map(async (origin) => ((await needed) ? fetchFrom(origin) : last));
  let wait = settings().refresh_s * 1000;
  try {
    const [origin, page] = await Promise.any([last, ...others]);
    redraw(page);
    [source, drawnAt] = [origin, asked];
  } catch {
    wait = Math.min(wait, PATIENCE_MS);
  }
  showAge();
  setTimeout(refresh, wait);
}

function showAge() {
  const age = Math.round((Date.now() - drawnAt) / 1000);
  const stale = drawnAt === null || age > 1.5 * settings().refresh_s + 1;
  const shown = drawnAt === null ? "" : `${age} s old`;
  document.body.classList.toggle("stale", stale);
  document.getElementById("age").textContent = stale
    ? `Not live${shown && ": " + shown}. Looking for the leader.`
    : `Live, ${shown}`;
}

if (main().dataset.live) {
  showAge();
  setInterval(showAge, 1000);
  setTimeout(refresh, drawnAt ? settings().refresh_s * 1000 : 0);
}
