// Shows the terms, rosters and upgrades that await this bank, and the changes that wait for its second person.

import { ask } from "./api.js";
import { byId, fill, make, utc } from "./shared.js";

// The node compiles terms to compare them. So unless the status shows other ones, the page rests this many times as long
// as the last answer took.
const REST = 10;
const LEAST_REST_MS = 2000;

let asked = { key: null, due: 0, isUnderWay: false, isForbidden: false };
let details = {};
let cancelled = [];
let redraw = () => {};

const at = (seconds) => seconds === null ? "" : `, at ${utc(seconds * 1000)}`;
const votes = (banks, quorum) => `Approved by ${banks.length} of the ${quorum} needed: ${banks.join(", ")}`;
const command = (text) => make("p.faint", make("code", `tidewater ${text}`));
const card = (title, ...parts) => make("div.card", make("h3", title), ...parts);

function changes({ added, removed, new_keys: newKeys, moved, new_name: newName }) {
  const kinds = [["Joining", added], ["Leaving", removed], ["New key", newKeys], ["New address", moved],
    ["New name of the consortium", newName === null ? [] : [newName]]];
  return kinds.filter(([, names]) => names.length > 0).map(([kind, names]) => make("p", make("strong", `${kind}: `), names.join(", ")));
}

const roster = (quorum) => (proposed) => card(`A new roster${at(proposed.at_unix_s)}`,
  make("p", votes(proposed.approved_by, quorum)),
  proposed.changes ? changes(proposed.changes) : make("p", "No member has served its file yet."),
  command(`roster approve --fingerprint ${proposed.fingerprint}`));

const upgrade = (quorum) => (proposed) => card(
  `${proposed.test_only ? "Test run of" : "Upgrade to"} release ${proposed.release}, version ${proposed.version}${at(proposed.at_unix_s)}`,
  make("p", votes(proposed.approved_by, quorum)),
  make("p", proposed.staged ? "This bank has staged it." : "This bank has not staged it."));

function comparison(read) {
  if (!read) return make("p.faint", details.error ?? "Reading them.");
  if (read.note) return make("p.faint", `Note: ${read.note}`);
  const line = ({ what, count, examples }) => make("li.lines", `${what} (${count}): ${examples.join("; ")}`);
  const against = read.differences.length > 0 ? `Against ${read.compared_with}:` : `They are the same as ${read.compared_with}.`;
  return [
    read.compared_with ? make("p", against) : make("p.lines", read.explanation),
    make("ul", read.differences.map(line)),
    read.forbidden && make("p.bad", `This bank's policy forbids them: ${read.forbidden}`),
  ];
}

const terms = (quorum) => ({ name, proposal, approved_by: banks, cutoff_unix_s: cutoff }) => {
  const read = details.terms?.find((other) => other.proposal === proposal);
  return card(`Terms of ${name}`,
    make("p", banks ? votes(banks, quorum) : "A quorum has opened it."),
    make("p", `Cut-off: ${cutoff ? utc(cutoff * 1000) : "manual"}`),
    comparison(read),
    command(`approve ${name} --proposal ${proposal}${read?.revision ? ` --revision ${read.revision}` : ""}`));
};

const order = (quorum) => ({ prefix, approved_by: banks, in_force: isInForce }) => card(`Standing terms of ${prefix}`,
  make("p", votes(banks, quorum)),
  make("p", `They are ${isInForce ? "" : "not "}in force, and no order of this bank names them.`));

const publication = ({ prefix, revision, reviewed_by: banks, needed, objection }) => card(`Revision ${revision} of ${prefix}`,
  make("p", `It has ${banks.length} of the ${needed} reviews that it needs, and is not in force: ${objection}`),
  command(`schedule review ${prefix} --revision ${revision}`));

const confirmation = ({ summary, person, asked_by: token, digest, details: change }) => card("Waiting for a second person",
  make("p", `${person ?? token} asks to ${summary}.`), make("p.lines", change), command(`confirm ${digest}`));

function unapprovedTerms(status) {
  const open = status.sessions.filter((session) => session.phase === "open" && !session.approved);
  const unopened = status.proposals.filter(({ approved_by: banks }) => !banks.includes(status.bank));
  return [...open, ...unopened];
}

async function refresh(key) {
  // The node audits each refusal of a right, so that is never repeated.
  if (asked.isUnderWay || asked.isForbidden || (key === asked.key && performance.now() < asked.due)) return;
  const began = performance.now();
  asked.isUnderWay = true;
  details = await ask("v1/proposals").catch(({ message, code }) => ({ error: `They cannot be shown: ${message}.`, code }));
  details.key = key;
  const due = performance.now() + Math.max(LEAST_REST_MS, REST * (performance.now() - began));
  asked = { key, due, isUnderWay: false, isForbidden: details.code === "forbidden" };
  redraw();
}

export const isCancelled = (name) => cancelled.includes(name);

export function showProposals(status) {
  const unapproved = unapprovedTerms(status);
  const key = unapproved.map(({ proposal }) => proposal).join();
  // The node leaves out the terms that this bank has cancelled.
  const isListed = ({ proposal }) => details.key !== key || (details.terms?.some((read) => read.proposal === proposal) ?? true);
  redraw = () => {
    const { warnings, rosters, upgrades } = status.awaiting;
    cancelled = unapproved.filter((own) => !isListed(own)).map(({ name }) => name);
    const parts = [
      ...warnings.map((text) => make("p.notice.bad", text)),
      ...rosters.map(roster(status.quorum)),
      ...upgrades.map(upgrade(status.quorum)),
      ...unapproved.filter(isListed).map(terms(status.quorum)),
      ...(details.orders ?? []).map(order(status.quorum)),
      ...(details.publications ?? []).map(publication),
      ...(details.confirmations ?? []).map(confirmation),
    ];
    byId("awaiting").hidden = parts.length === 0;
    fill("proposals", parts);
  };
  redraw();
  refresh(key);
}
