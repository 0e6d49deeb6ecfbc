const PATIENCE_MS = 3000;
const TYPING_MS = 300;
const filter = document.getElementById("filter");
const allJobs = document.getElementById("all-jobs");
const main = () => document.querySelector("main");
const settings = () => JSON.parse(main().dataset.live);
const typedName = () => filter.value.trim();

// A job's whole name picks that job alone; any other text picks every name that holds it.
function showMatchingJobs() {
  const ofJobs = [...document.querySelectorAll("[data-job]")];
  const isNamed = (name) => name.trim() === typedName();
  const exact = ofJobs.some((element) => isNamed(element.dataset.job));
  const wanted = typedName().toLowerCase();
  const matches = (name) => (exact ? isNamed(name) : name.toLowerCase().includes(wanted));
  for (const element of ofJobs) element.hidden = !matches(element.dataset.job);
  for (const fault of document.querySelectorAll("[data-jobs]")) {
    fault.toggleAttribute("hidden", wanted !== "" && !JSON.parse(fault.dataset.jobs).some(matches));
  }
  const faults = document.querySelector("#faults tr[data-jobs]:not([hidden])");
  document.getElementById("no-faults")?.toggleAttribute("hidden", Boolean(faults));
  allJobs.hidden = !wanted;
  // A replica that stands by knows no job, so it can deny none.
  const knows = !main().dataset.live || settings().leads;
  const none = knows && wanted && ofJobs.every((element) => element.hidden);
  const notice = document.getElementById("no-match");
  [notice.hidden, notice.textContent] = [!none, `No job here has “${typedName()}” in its name.`];
}

// Each choice of job is a place to go Back to. Typing a filter makes only one.
function choose(name, typed = false) {
  const url = new URL(document.URL); // `location` drops a password, which pushState refuses.
  url.search = "";
  url.hash = new URLSearchParams(name && { job: name });
  history[typed && history.state?.typed ? "replaceState" : "pushState"]({ typed }, "", url);
  followAddress();
}

function followAddress() {
  const named = (text, key) => new URLSearchParams(text.slice(1)).get(key);
  filter.value = named(location.hash, "job") ?? named(location.search, "jobs") ?? "";
  showMatchingJobs();
  dispatchEvent(new Event("chosen"));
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
let drawnAt = main().dataset.live && settings().leads ? Date.now() : null;
let source = location.origin;
let pass, refusedAt, timer;
let isAsking = false;

async function fetchFrom(origin) {
  const url = new URL(origin === location.origin ? location.pathname : "/", origin);
  url.search = new URLSearchParams(typedName() ? { jobs: typedName() } : {});
  const headers = { "Cotune-Pass": pass };
  const answer = await fetch(url, { headers, signal: AbortSignal.timeout(3 * PATIENCE_MS) });
  if (answer.status === 401) refusedAt = origin;
  const page = new DOMParser().parseFromString(await answer.text(), "text/html");
  const live = page.querySelector("main[data-live]");
  // A replica that stands by renews the pass too, if the browser knows its password.
  if (live) pass = JSON.parse(live.dataset.live).viewing_pass;
  if (!live || !answer.ok) throw new Error(answer.statusText);
  return [origin, page];
}

// What an element shares with its successor in the next drawing.
function identity(element) {
  const [section, job] = [element.closest("section")?.id, element.closest("[data-job]")?.dataset.job];
  return JSON.stringify([section, job, element.tagName, element.href]);
}

function redraw(page) {
  const tables = () => [...document.querySelectorAll(".scroll")];
  const places = new Map(tables().map((t) => [t.parentNode.id, [t.scrollLeft, t.scrollTop]]));
  const [x, y] = [scrollX, scrollY];
  const focused = main().contains(document.activeElement) && identity(document.activeElement);
  main().replaceWith(page.querySelector("main"));
  document.getElementById("subtitle").textContent = page.getElementById("subtitle").textContent;
  showMatchingJobs();
  for (const table of tables()) table.scrollTo(...(places.get(table.parentNode.id) ?? [0, 0]));
  const focusable = [...main().querySelectorAll("button, a, .scroll")];
  focusable.find((element) => identity(element) === focused)?.focus({ preventScroll: true });
  scrollTo(x, y);
}

async function refresh() {
  if (isAsking) return;
  clearTimeout(timer);
  isAsking = true;
  const [asked, wanted, shownPass] = [Date.now(), filter.value, pass];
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
    [source, drawnAt, refusedAt] = [origin, asked, null];
  } catch {
    wait = Math.min(wait, PATIENCE_MS);
    if (refusedAt && pass !== shownPass) [wait, refusedAt] = [0, null];
  }
  showAge();
  isAsking = false;
  timer = setTimeout(refresh, wanted === filter.value ? wait : 0);
}

function showAge() {
  const age = Math.round((Date.now() - drawnAt) / 1000);
  const stale = drawnAt === null || age > 1.5 * settings().refresh_s + 1;
  const shown = drawnAt === null ? "" : `${age} s old`;
  document.body.classList.toggle("stale", stale);
  const label = document.getElementById("age");
  if (stale && refusedAt) {
    if (label.querySelector("a")) return;
    const link = Object.assign(document.createElement("a"), { textContent: "Sign in again" });
    link.href = `${refusedAt}/${location.hash}`;
    return label.replaceChildren("Not live: this page's pass has expired. ", link);
  }
  label.textContent = stale
    ? `Not live${shown && ": " + shown}. Looking for the leader.`
    : `Live, ${shown}`;
}

if (main().dataset.live) {
  pass = settings().viewing_pass;
  showAge();
  setInterval(showAge, 1000);
  // A large fleet's page may lack the jobs that were chosen.
  addEventListener("chosen", () => {
    clearTimeout(timer);
    timer = setTimeout(refresh, TYPING_MS);
  });
  timer = setTimeout(refresh, drawnAt ? settings().refresh_s * 1000 : 0);
}
