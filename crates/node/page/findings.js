// Draws a report's counts and rows.

import { capital, count, make } from "./shared.js";

const HEAD = ["Group", "Cell", "State", "Limit", "Own position", "Of limit", "Net", "Share"];
const HIDDEN = { "few-holders": "few holders, or a dominant one", "not-disclosed": "not disclosed", "unreviewed": "not reviewed yet" };
const CHANGE_TONES = { "new": "bad", "cured": "good", "unconfirmed": "warn", "limit-raised": "warn", "regrouped": "warn" };
// These are about the choice of rows, and so stand beside them.
const ABOUT_ROWS = ["no-earlier-night", "unknown-positions"];

// Amounts stay text, since a float would lose their cents.
const money = (text) => text.replace(/\B(?=(\d{3})+\.)/g, ",");
const percent = (text) => text === null ? "–" : `${money(text)}%`;
const counted = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

export const warnings = (report) =>
  report.warnings.filter(({ kind }) => !ABOUT_ROWS.includes(kind)).map(({ text }) => make("p.notice.bad", text));

export function summary({ tally, currency, previous, missing_since_previous: missing, joined_since_previous: joined }) {
  if (!tally) return make("p", make("strong", "This session has no report."));
  const own = tally.own === null ? ". This bank's positions in them are unknown."
    : `, and this bank has a position in ${count(tally.own)} of them.`;
  const changes = ["new", "cured", "unconfirmed", "limit_raised", "regrouped", "removed"]
    .filter((change, index) => index < 2 || tally[change] > 0)
    .map((change) => `${count(tally[change])} ${change.replace("_", "-")}`);
  const isUneven = missing.length + joined.length > 0;
  return make("p",
    make("strong", `${counted(tally.groups, "group")} and ${counted(tally.cells, "cell")} are in breach`), own,
    previous && ` Since ${previous}: ${changes.join(", ")}.`,
    isUneven && make("strong.warn", " The two nights did not count the same banks."),
    currency && ` Amounts are in ${currency}.`);
}

const name = (label) => make("span", label);

function row(line) {
  const flags = [
    line.breach && make("li.bad", "Breach"),
    line.change && make(`li.${CHANGE_TONES[line.change] ?? "faint"}`, capital(line.change)),
    line.concentrated && make("li.faint", "Concentrated"),
    line.cell === null && line.concentrated === null && make("li.faint", "Concentration not shown"),
  ];
  const fields = [
    make("td", name(line.group)),
    line.cell === null ? make("td.faint", "whole group") : make("td", name(line.cell)),
    make("td", make("ul.chips", flags)),
    make("td", line.limit === null ? "–" : money(line.limit)),
    make("td", line.own === null ? "–" : money(line.own)),
    make("td", percent(line.use_percent)),
    line.net === null ? make("td.faint", HIDDEN[line.net_hidden]) : make("td", money(line.net)),
    make("td", percent(line.share_percent)),
  ];
  // A narrow screen has no head, and puts this above each figure.
  fields.forEach((field, index) => { field.dataset.label = HEAD[index]; });
  return make("tr", fields);
}

// Says why there are no rows, and what else a search has found.
function beyond({ warnings, rows, elsewhere }, shown) {
  const { other_rows: others = 0, cells_within_limit: within = 0 } = elsewhere ?? {};
  const lack = warnings.find(({ kind }) => ABOUT_ROWS.includes(kind));
  if (lack) return lack.text;
  if (elsewhere && rows.length + others + within === 0) return "No cell or group in this night's catalogue has that text in its name.";
  return [
    shown.length === 0 && "This choice has no rows.",
    others > 0 && `The search finds ${counted(others, "more row")} under "Every group and breach".`,
    within > 0 && `The search finds ${counted(within, "cell")} within the limit.`,
  ].filter(Boolean).join(" ");
}

// `chosen` is the answer for the reader's choice of rows. If that had none, `report` has all that the search finds.
export function findings(report, chosen) {
  if (!report.tally) return [];
  const remark = beyond(chosen, report.rows);
  return [
    remark && make("p.remark", remark),
    report.rows.length > 0 && make("table",
      make("thead", make("tr", HEAD.map((title) => make("th", title)))), make("tbody", report.rows.map(row))),
  ];
}
