// This bank's part in each night that is coming or under way.

import { bookOf, whyUnknown } from "./details.js";
import { isCancelled } from "./proposals.js";
import { make, span, tile, utc } from "./shared.js";

// With less time than this left, what this bank has yet to do is shown as a fault.
const URGENT_MS = 3_600_000;

// Each name once. Any bank can propose any name, so the nights that a quorum has opened, or that this
// bank's orders stand for, come first, the nearest cut-off first. Then come those with most approvals.
export function nights(status) {
  const proposed = status.proposals.map(({ name, cutoff_unix_s, approved_by }) =>
    ({ name, cutoff_unix_s, phase: "approving", approved: approved_by.includes(status.bank), filed: [] }));
  const scheduled = status.orders.map((order) => ({ ...order, phase: "scheduled", approved: false, filed: [] }));
  const all = [...status.sessions, ...proposed.filter((terms) => terms.approved), ...proposed, ...scheduled];
  const first = all.filter((night, index) => all.findIndex(({ name }) => name === night.name) === index);
  const backing = ({ name, phase }) => phase !== "approving" || status.orders.some((order) => order.name === name) ? status.peers.length
    : Math.max(0, ...status.proposals.filter((terms) => terms.name === name).map((terms) => terms.approved_by.length));
  return first.sort((a, b) => backing(b) - backing(a) || (a.cutoff_unix_s ?? 0) - (b.cutoff_unix_s ?? 0));
}

const isSealed = ({ phase }) => phase === "evaluating" || phase === "certifying";

// A night whose cut-off has passed is sealed as soon as a quorum is back, so no correction is promised then.
const isCorrectable = (night, { now_unix_ms }) =>
  night.approved && !isSealed(night) && (!night.cutoff_unix_s || night.cutoff_unix_s * 1000 > now_unix_ms);

// The tone of something that this bank has yet to do.
function urgency(night, { now_unix_ms }) {
  if (night.phase === "scheduled" && !night.error) return "plain";
  const isNear = night.cutoff_unix_s && night.cutoff_unix_s * 1000 - now_unix_ms < URGENT_MS;
  return isSealed(night) || isNear ? "bad" : "warn";
}

function approval(night, status, todo) {
  if (night.approved) return ["Approved", "good", night.phase === "approving" && "it awaits a quorum"];
  if (night.filed.includes(status.bank)) return ["Not approved here", "warn", "so this node cannot correct the book"];
  if (night.cancelling?.includes(status.bank) || isCancelled(night.name)) return ["Cancelled", "plain", "by this bank"];
  if (night.phase !== "scheduled") return ["Not approved", todo, "so this bank cannot file"];
  if (night.error) return ["Not approved", "bad", "the standing order is held up"];
  return ["Scheduled", "plain", night.note ?? `from ${utc(night.approval_unix_s * 1000)}`];
}

// The tiles for the book and for its receipt.
function filing(night, status, todo) {
  const isAccepted = night.filed.includes(status.bank);
  const mayHaveBook = isAccepted || (night.approved && night.phase !== "scheduled");
  const { answer: book, error } = mayHaveBook ? bookOf(night.name, false) : {};
  // The status says only that some book is accepted. A correction may be pending, or have come too late.
  if (isAccepted && !book) {
    return [["Version unknown", "plain", whyUnknown(error)], ["For some version", "plain", "it may not be the latest"]];
  }
  const { counts, counted, later } = book || {};
  const receipt = counted ? [`Revision ${counted.revision}`, "good", "a quorum has signed it"]
    : counts ? ["Not here", "warn", book.note] : ["None", todo, isSealed(night) && "this bank is not counted"];
  if (later?.state === "dealing") {
    const awaited = counted ? [`Revision ${counted.revision} only`, todo, "the correction does not count yet"]
      : ["Awaited", todo, counts ? "an earlier book counts meanwhile" : "the book does not count yet"];
    return [["Submitted", todo, `revision ${later.revision} is being dealt`], awaited];
  }
  if (later && isCorrectable(night, status)) return [["Not accepted", "bad", `submit revision ${later.revision} again`], receipt];
  if (later) return [["Too late", "bad", `revision ${later.revision} does not count`], receipt];
  if (counted) return [["Filed", "good", isCorrectable(night, status) && "it can still be corrected"], receipt];
  if (counts) return [["An earlier one counts", "warn", "this node cannot show which"], receipt];
  // Without the right to ask, a book that is being dealt looks like none.
  return [[mayHaveBook && !book ? "None accepted" : "Not filed", todo], receipt];
}

function timeLeft(night, { now_unix_ms }) {
  const cutoff = night.cutoff_unix_s * 1000;
  if (isSealed(night)) return ["Closed", "plain", night.phase];
  if (!cutoff) return ["Manual", "plain", "when a quorum calls it"];
  if (cutoff <= now_unix_ms) return ["Passed", "bad", night.late ? "it is late, and still takes books" : utc(cutoff)];
  return [`In ${span(cutoff - now_unix_ms)}`, "plain", `${utc(cutoff)}${night.extended_from_unix_s ? ", extended" : ""}`];
}

export function tonightCard(night, status) {
  const todo = urgency(night, status);
  const [book, receipt] = filing(night, status, todo);
  return make("article.night", make("h3", night.name), make("div.tiles",
    tile("Terms", ...approval(night, status, todo)),
    tile("This bank's book", ...book),
    tile("Receipt", ...receipt),
    tile("Cut-off", ...timeLeft(night, status))));
}

// Whether a correction of this bank's accepted book lacks its receipt.
export function correctionState(night) {
  const { answer: book } = bookOf(night.name, false);
  return !book ? "unknown" : book.later ? "pending" : "none";
}

export function lacksAReceipt(status) {
  return status.sessions.some((night) => night.filed.includes(status.bank)
    ? correctionState(night) === "pending" : night.phase === "open");
}
