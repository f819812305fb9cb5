// The member's report. The node searches and pages it, so its size does not matter here.

import { ask, request, resultPath } from "./api.js";
import { findings, summary, warnings } from "./findings.js";
import { byId, count, fill, make } from "./shared.js";

const TYPING_MS = 150;
const RETRY_MS = 1000;
const DOWNLOAD_MS = 120_000;
// How many of the newest results are looked at for one that has a report.
const LOOK_BACK = 10;
// The controls that a reload keeps, with their defaults.
const CHOICES = { show: "breaches", sort: "", search: "", size: "15" };

// How many results are listed, and the newest that has a report.
let known = 0;
let newest = null;
let offset = 0;
let matching = 0;
// The night and filters that those two are of.
let drawnFor;
// Whether the rows are all that a search finds, because the reader's choice had none.
let isWidened = false;
// Answers to earlier asks are dropped.
let newestAsk = 0;
let typing;
// The last search, and whether another waits for it.
let searching = Promise.resolve();
let hasNextSearch = false;

const pageRows = () => Number(byId("size").value);
const path = (kind) => `${resultPath(byId("night").value)}/report${kind}`;

function filters() {
  const sort = byId("sort").value;
  return { show: byId("show").value, search: byId("search").value, ...(sort && { sort }) };
}

// Unlike a disabled button, this one keeps the keyboard's focus.
function enable(button, isEnabled) {
  button.ariaDisabled = String(!isEnabled);
}

function onClick(id, act) {
  byId(id).addEventListener("click", () => byId(id).ariaDisabled !== "true" && act(byId(id)));
}

// A name and its figures must be in view together, so a table that is too wide gives way to blocks.
function fit() {
  const rows = byId("findings");
  rows.classList.remove("narrow");
  rows.classList.toggle("narrow", rows.scrollWidth > rows.clientWidth);
}

function draw(report, chosen) {
  matching = report.matching;
  fill("summary", [...warnings(report), summary(report)]);
  fill("notes", report.notes.slice(report.warnings.length).map((note) => make("li", note)));
  fill("findings", findings(report, chosen));
  fit();
  fill("rows", [`${count(offset + 1)} to ${count(offset + report.rows.length)} of ${count(matching)}`]);
  Object.assign(byId("page"), { value: offset / pageRows() + 1, max: Math.ceil(matching / pageRows()) });
  byId("paging").hidden = matching === 0;
  enable(byId("earlier"), offset > 0);
  enable(byId("later"), offset + report.rows.length < matching);
}

// Nothing of one night may stay under another's name.
function drawOnly(message) {
  fill("summary", [message]);
  ["notes", "findings", "rows", "download"].forEach((id) => fill(id, []));
  byId("paging").hidden = true;
}

// The node refuses to search a session that has no report, whose warnings must still be shown.
async function askReport(url, query) {
  return ask(`${url}?${new URLSearchParams(query)}`).catch(async (error) => {
    const plain = error.code === "invalid" && await ask(`${url}?limit=1`);
    if (!plain || plain.tally) throw error;
    return plain;
  });
}

async function load(wanted) {
  const mine = ++newestAsk;
  // A place in other rows means nothing in these.
  const selection = JSON.stringify([path(""), filters(), pageRows()]);
  const from = selection === drawnFor ? wanted : 0;
  byId("findings").ariaBusy = "true";
  try {
    const [url, query] = [path(""), { ...filters(), offset: from, limit: pageRows() }];
    const chosen = await askReport(url, query);
    const widens = chosen.matching === 0 && Object.values(chosen.elsewhere ?? {}).some(Boolean);
    const report = widens ? await askReport(url, { ...query, show: "all" }) : chosen;
    if (mine !== newestAsk) return;
    const hasTurned = selection === drawnFor && from !== offset;
    [offset, drawnFor, isWidened] = [from, selection, widens];
    draw(report, chosen);
    if (hasTurned && byId("findings").getBoundingClientRect().top < 0) byId("findings").scrollIntoView();
  } catch (error) {
    if (mine !== newestAsk) return;
    drawOnly(make("p.notice.warn", error.lasting ? `No report: ${error.message}.` : `No report from the node: ${error.message}.`));
    if (!error.lasting) setTimeout(() => mine === newestAsk && load(from), RETRY_MS);
  }
  byId("findings").ariaBusy = "false";
}

// A register takes a second to search, and the node answers in turn. So only the newest text waits for that.
function search() {
  if (hasNextSearch) return;
  hasNextSearch = true;
  searching = searching.then(() => {
    hasNextSearch = false;
    return load(0);
  });
}

function openNight(name) {
  byId("night").value = name;
  if (name === newest) byId("newer").hidden = true;
  drawOnly(make("p.faint", `Loading ${name}…`));
  load(0);
}

// A reader who has chosen a night, or has begun to work through one, stays with it.
function remember() {
  const choices = Object.fromEntries(Object.keys(CHOICES).map((id) => [id, byId(id).value]));
  const isAtWork = byId("night").value !== newest || choices.search !== "";
  sessionStorage.setItem("report", JSON.stringify({ ...choices, night: isAtWork ? byId("night").value : null }));
}

const remembered = () => JSON.parse(sessionStorage.getItem("report") ?? "{}");

function restoreChoices() {
  Object.entries(CHOICES).forEach(([id, usual]) => { byId(id).value = remembered()[id] ?? usual; });
}

// The file is fetched and then handed to the browser, so that a refusal shows on the page.
async function download(button, kind, query) {
  const download = `${byId("night").value}-report${kind}`;
  enable(button, false);
  fill("download", []);
  try {
    const file = await request(`${path(kind)}?${new URLSearchParams(query)}`, (response) => response.blob(), DOWNLOAD_MS);
    const href = URL.createObjectURL(file);
    Object.assign(make("a"), { href, download }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  } catch (error) {
    fill("download", [make("p.notice.warn", `No file from the node: ${error.message}.`)]);
  }
  enable(button, true);
}

// The node lists results as they arrived, and one can arrive after a later one.
function newestFirst(results) {
  const rosters = [...new Set(results.map(({ roster }) => roster))];
  return results.toSorted((a, b) => rosters.indexOf(b.roster) - rosters.indexOf(a.roster) || b.sequence - a.sequence);
}

// A side job must not hide the clearing night before it.
async function newestWithReport(results) {
  for (const { name } of results.slice(0, LOOK_BACK)) {
    const overview = await ask(resultPath(name)).catch((error) => error.lasting ? {} : Promise.reject(error));
    if (overview.has_report) return name;
  }
  return results[0].name;
}

export async function followResults(total) {
  if (total === known) return;
  known = total;
  let results, found;
  try {
    results = newestFirst(await ask("v1/results"));
    found = results.length > 0 && await newestWithReport(results);
  } catch (error) {
    if (!error.lasting) known = 0;
    return;
  }
  if (!found || total !== known) return;
  const shown = byId("night").value;
  const wanted = offset > 0 ? shown : remembered().night;
  const night = results.some(({ name }) => name === wanted) ? wanted : found;
  if (found !== newest && night !== found) {
    fill("newer-night", [`A newer night has a report: ${found}.`]);
    byId("newer").hidden = false;
  }
  newest = found;
  byId("night").replaceChildren(...results.map(({ name, abandoned }) =>
    new Option(abandoned ? `${name} (abandoned)` : name, name, false, name === night)));
  byId("report").hidden = false;
  if (night !== shown) openNight(night);
}

addEventListener("resize", fit);
restoreChoices();
byId("night").addEventListener("change", () => {
  remember();
  openNight(byId("night").value);
});
for (const id of ["show", "sort", "size"]) {
  byId(id).addEventListener("change", () => {
    remember();
    load(0);
  });
}
byId("search").addEventListener("input", () => {
  remember();
  clearTimeout(typing);
  typing = setTimeout(search, TYPING_MS);
});
byId("page").addEventListener("change", () => {
  const page = Math.min(Math.floor(byId("page").valueAsNumber) || 1, Math.ceil(matching / pageRows()));
  load(Math.max(page - 1, 0) * pageRows());
});
onClick("show-newer", () => {
  openNight(newest);
  remember();
  byId("night").focus();
});
onClick("earlier", () => load(Math.max(offset - pageRows(), 0)));
onClick("later", () => load(offset + pageRows()));
onClick("csv", (button) => download(button, ".csv", { ...filters(), ...(isWidened && { show: "all" }) }));
onClick("workbook", (button) => download(button, ".xlsx", {}));
