// The member's report. The node searches and pages it, so its size does not matter here.

import { ask, byId, capital, count, fill, make, request } from "./shared.js";

const PAGE_ROWS = 15;
const TYPING_MS = 150;
const HIDDEN = { "few-holders": "too few holders, or a dominant one", "not-disclosed": "not disclosed" };
const CHANGE_TONES = { "new": "bad", "cured": "good", "unconfirmed": "warn", "limit-raised": "warn" };

let known = 0;
let offset = 0;
let newestAsk = 0;
let typing;

// Amounts stay text, since a float would lose their cents.
const money = (text) => text.replace(/\B(?=(\d{3})+\.)/g, ",");
const percent = (text) => text === null ? "–" : `${money(text)}%`;
const path = (kind) => `v1/results/${encodeURIComponent(byId("night").value)}/report${kind}`;
const filters = () => ({ show: byId("show").value, search: byId("search").value });

function row(line) {
  const flags = [
    line.breach && make("li.bad", "Breach"),
    line.change && make(`li.${CHANGE_TONES[line.change] ?? "faint"}`, capital(line.change)),
    line.concentrated && make("li.faint", "Concentrated"),
  ];
  return make("tr",
    make("td", line.group),
    line.cell === null ? make("td.faint", "whole group") : make("td", line.cell),
    make("td", make("ul.chips", flags)),
    make("td", money(line.limit)),
    make("td", line.own === null ? "–" : money(line.own)),
    make("td", percent(line.use_percent)),
    line.net === null ? make("td.faint", HIDDEN[line.net_hidden]) : make("td", money(line.net)),
    make("td", percent(line.share_percent)));
}

function draw({ contribution, notes, tally, previous, matching, rows }) {
  const [warning, others] = contribution === "counted" ? [null, notes] : [notes[0], notes.slice(1)];
  const changes = previous && ` Since ${previous}: ${count(tally.new)} new, ${count(tally.cured)} cured, ` +
    `${count(tally.unconfirmed)} unconfirmed.`;
  const head = ["Group", "Cell", "State", "Limit", "Own position", "Of limit", "Net", "Share"];
  fill("findings", [
    warning && make("p.notice.bad", warning),
    make("p", make("strong", `${count(tally.groups)} groups and ${count(tally.cells)} cells are in breach`),
      `, and this bank has a position in ${count(tally.own)} of them.`, changes),
    rows.length > 0 && make("table",
      make("thead", make("tr", head.map((title) => make("th", title)))), make("tbody", rows.map(row))),
  ]);
  fill("notes", others.map((note) => make("li", note)));
  fill("rows", [rows.length ? `${count(offset + 1)} to ${count(offset + rows.length)} of ${count(matching)}` : "No rows"]);
  byId("earlier").disabled = offset === 0;
  byId("later").disabled = offset + rows.length >= matching;
}

function complain(error) {
  fill("findings", [make("p.notice.warn", `No report: ${error.message}.`)]);
}

async function load(from) {
  const mine = ++newestAsk;
  try {
    const query = new URLSearchParams({ ...filters(), offset: from, limit: PAGE_ROWS });
    const report = await ask(`${path("")}?${query}`);
    if (mine !== newestAsk) return;
    offset = from;
    draw(report);
  } catch (error) {
    if (mine !== newestAsk) return;
    complain(error);
    if (!error.lasting) setTimeout(() => mine === newestAsk && load(from), 1000);
  }
}

// A link cannot carry the token, so the file is fetched and then handed to the browser.
async function download(button, kind, query) {
  const download = `${byId("night").value}-report${kind}`;
  button.disabled = true;
  try {
    const href = URL.createObjectURL(await (await request(`${path(kind)}?${new URLSearchParams(query)}`)).blob());
    Object.assign(make("a"), { href, download }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  } catch (error) {
    complain(error);
  }
  button.disabled = false;
}

// Lists new nights. A reader who has chosen an earlier one stays with it.
export async function followResults(total) {
  if (total === known) return;
  known = total;
  const results = await ask("v1/results").catch((error) => { known = error.lasting ? known : 0; });
  if (!results?.length) return;
  const night = byId("night");
  const chosen = night.selectedIndex > 0 && night.value;
  night.replaceChildren(...results.reverse().map(({ name }) => new Option(name, name, false, name === chosen)));
  byId("report").hidden = false;
  if (!chosen) load(0);
}

byId("night").addEventListener("change", () => load(0));
byId("show").addEventListener("change", () => load(0));
byId("search").addEventListener("input", () => {
  clearTimeout(typing);
  typing = setTimeout(() => load(0), TYPING_MS);
});
byId("earlier").addEventListener("click", () => load(Math.max(offset - PAGE_ROWS, 0)));
byId("later").addEventListener("click", () => load(offset + PAGE_ROWS));
byId("csv").addEventListener("click", ({ target }) => download(target, ".csv", filters()));
byId("workbook").addEventListener("click", ({ target }) => download(target, ".xlsx", {}));
