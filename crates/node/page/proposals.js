// Shows the terms, rosters and upgrades that await this bank, and the changes that wait for its second person.

import { ask } from "./api.js";
import { byId, fill, make, utc } from "./shared.js";

// The node compiles terms to compare them, so it is asked at once only when the status shows other ones.
const REFRESH_MS = 30_000;

let asked = { key: null, at: 0, isUnderWay: false };
let details = {};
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
  const line = ({ what, count, examples }) => make("li", `${what} (${count}): ${examples.join("; ")}`);
  const against = read.differences.length > 0 ? `Against ${read.compared_with}:` : `They are the same as ${read.compared_with}.`;
  return [
    read.compared_with ? make("p", against) : make("p.lines", read.explanation),
    make("ul", read.differences.map(line)),
    read.forbidden && make("p.bad", `This bank's policy forbids them: ${read.forbidden}`),
  ];
}

const terms = (quorum) => ({ name, proposal, approved_by: banks }) => card(`Terms of ${name}`,
  make("p", banks ? votes(banks, quorum) : "A quorum has opened it."),
  comparison(details.terms?.find((read) => read.proposal === proposal)),
  command(`approve ${name} --proposal ${proposal}`));

const order = (quorum) => ({ prefix, approved_by: banks, in_force: isInForce }) => card(`Standing terms of ${prefix}`,
  make("p", votes(banks, quorum)),
  make("p", `They are ${isInForce ? "" : "not "}in force, and no order of this bank names them.`));

const publication = ({ prefix, revision, reviewed_by: banks, needed, objection }) => card(`Revision ${revision} of ${prefix}`,
  make("p", `It has ${banks.length} of the ${needed} reviews that it needs, and is not in force: ${objection}`),
  command(`schedule review ${prefix} --revision ${revision}`));

const confirmation = ({ summary, person, asked_by: token, digest }) => card("Waiting for a second person",
  make("p", `${person ?? token} asks to ${summary}.`), command(`confirm ${digest}`));

function unapprovedTerms(status) {
  const open = status.sessions.filter((session) => session.phase === "open" && !session.approved);
  const unopened = status.proposals.filter(({ approved_by: banks }) => !banks.includes(status.bank));
  return [...open, ...unopened];
}

async function refresh(key) {
  if (asked.isUnderWay || (key === asked.key && performance.now() - asked.at < REFRESH_MS)) return;
  asked = { key, at: performance.now(), isUnderWay: true };
  details = await ask("v1/proposals").catch((error) => ({ error: `They cannot be shown: ${error.message}.` }));
  details.key = key;
  asked.isUnderWay = false;
  redraw();
}

export function showProposals(status) {
  const unapproved = unapprovedTerms(status);
  const key = unapproved.map(({ proposal }) => proposal).join();
  // The node leaves out the terms that this bank has cancelled.
  const isListed = ({ proposal }) => details.key !== key || (details.terms?.some((read) => read.proposal === proposal) ?? true);
  redraw = () => {
    const { warnings, rosters, upgrades } = status.awaiting;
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
