// Draws the node's status.

import { bookOf, cancelled, overviewOf, whyUnknown } from "./details.js";
import { capital, count, fill, make, span, tile, utc } from "./shared.js";
import { correctionState, nights, tonightCard } from "./tonight.js";

const NAMED = 5;
const SLOW_MS = 5000;
const SLOW_ROUNDS = 16;
const PHASES = ["approving", "open", "evaluating", "certifying"];
const READINESS = {
  "outdated": ["Outdated", "bad", "the others have switched to a release that this node must stage"],
  "upgrading": ["Upgrading", "warn", "making way for the next release's test run"],
  "founding": ["Founding", "warn", "making the roster's keys"],
  "joining": ["Joining", "warn", "confirming its disk with peers"],
  "active": ["Catching up", "warn", "voting, and still fetching"],
  "caught-up": ["Ready", "good", "holds all that it should"],
};
const WARNED = { "late-correction": "Correction not counted", "set-aside": "Counted in part", "older-tables": "On older tables", "missing-night": "A night was missing", "not-kept": "Not kept" };
const HANDOVER = {
  "founding": "This bank has approved it, and a quorum of its members has yet to make its key.",
  "proposed": "This bank has approved it, and awaits a quorum and the sessions with receipts or an extension.",
  "withdrawing": "This bank is withdrawing its approval.",
  "chosen": "A quorum has chosen it. The sealed sessions finish first.",
  "needs-roster": "This node lacks that roster. Approve it here, so that this node can follow.",
  "needs-room": "Too few members have room for the copies of old results. Give them more disk, or discard old results.",
  "needs-consent": "It would now end kept nights. To agree to that, approve it again with --forget-kept and a higher --revision.",
  "certified": "A quorum has signed it. This node leaves the old roster once no member needs it there.",
  "left": "This bank is not in that roster. Its node only serves the results that it has.",
  "incoming": "This node waits for the old roster to hand over.",
};

function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(bytes, 1)) / 3));
  return `${(bytes / 1000 ** power).toFixed(power ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

function chips(names, tone) {
  return names.length > 0 && make("ul.chips", names.map((name) => make(`li.${tone}`, name)));
}

function meter(label, have, need) {
  const bar = Object.assign(make("progress"), { max: need, value: Math.min(have, need) });
  bar.ariaLabel = label;
  return make("div.meter", make("span", label), bar, make("span", `${count(have)} of ${count(need)}`));
}

function stallNotice(subject, stall) {
  if (!stall) return null;
  const who = stall.waiting_for.length ? ` Waiting for ${stall.waiting_for.join(", ")}.` : "";
  const title = make("strong", `${subject} has been stalled for ${span(stall.seconds * 1000)}: `);
  return make("p.notice.bad", title, `${stall.reason}.${who}`);
}

function listed(names) {
  return names.slice(0, NAMED).join(", ") + (names.length > NAMED ? ` and ${names.length - NAMED} more` : "");
}

const down = ({ peers }) => peers.filter((peer) => !peer.up).map((peer) => peer.name);

// The node knows the last one and those of its standing orders, and this tab any that it saw open.
function endedNights(status) {
  const all = [...status.orders.map(({ ended }) => ended), status.last_ended, ...cancelled(status)].filter(Boolean);
  return all.filter((night) => night === all.find(({ name }) => name === night.name));
}

function notices(status) {
  const { stall, sessions, handover, margin, interrupted, damaged, liars, debtors, lacks } = status;
  const unsound = [...new Set([...down(status), ...liars.map((liar) => liar.bank)])];
  return [
    stallNotice("The log", stall),
    ...sessions.map((session) => stallNotice(`Session ${session.name}`, session.stall)),
    margin < 0 && make("p.notice.bad",
      `This node is ${-margin} short of a quorum of sound links. Down or lying: ${unsound.join(", ")}.`),
    status.twin_seen_by.length > 0 && make("p.notice.bad",
      `Another node is using this bank's key, say ${listed(status.twin_seen_by)}.`),
    liars.length > 0 && make("p.notice.warn", `Proven to lie: ${listed([...new Set(liars.map((liar) => liar.bank))])}.`),
    debtors.length > 0 && make("p.notice.warn",
      `Gave no true seed when spoilt stock was audited, perhaps for being down: ${listed(debtors)}.`),
    ...lacks.map(({ session, from, reason }) => make("p.notice.warn",
      `${session ? `For ${session}, this` : "This"} node lacks ${reason}.${from.length ? ` Dealt by ${listed(from)}.` : ""}`)),
    ...endedNights(status).map(({ name, cause }) => make("p.notice.warn", `${name} has ended without a result: ${cause}.`)),
    ...interrupted.map((name) => make("p.notice.warn",
      `The upgrade interrupted ${name}. Run it again with "tidewater approve NEW --from ${name}", or cancel it.`)),
    ...damaged.map((name) => make("p.notice.warn",
      `The result of ${name} is damaged on this disk, and is being fetched again.`)),
    handover && make("p.notice.warn",
      `Handover to roster ${handover.successor.slice(0, 16)}. ${HANDOVER[handover.stage]}`),
    ...status.orders.flatMap(({ name, error, missing }) => [
      error && make("p.notice.bad", `The standing order for ${name} needs attention: ${error}.`),
      missing && !sessions.some((session) => session.name === missing.name) && make("p.notice.warn",
        `${missing.name} has no result, and its cut-off was at ${utc(missing.cutoff_unix_s * 1000)}.`),
    ]),
  ];
}

function lastNight({ last_result: last, last_contribution: own, last_ended, orders, readiness }) {
  const label = "This bank's last night";
  const ended = last_ended ?? orders.find((order) => order.ended?.is_last)?.ended;
  if (ended) return tile(label, "No result", "bad", `${ended.name}: ${ended.cause}`);
  if (!last && readiness !== "caught-up") return tile(label, "Not known", "plain", "this node is catching up");
  if (!last) return tile(label, "None yet", "plain");
  if (last.abandoned) return tile(label, "Abandoned", "bad", `${last.name} has no result`);
  if (!own) return tile(label, "Delivered", "plain", last.name);
  if (own !== "counted") return tile(label, "Not counted", "bad", last.name);
  const { answer: book, error } = bookOf(last.name, true);
  // A correction may have come too late.
  if (!book) return tile(label, "Some version counted", "plain", `in ${last.name}; ${whyUnknown(error)}`);
  if (book.later?.state === "late" || (book.later && book.counted)) return tile(label, "Correction not counted", "bad", book.note);
  if (!book.counted) return tile(label, "Some version counted", "warn", book.note);
  const [warning] = overviewOf(last.name).answer?.warnings ?? [];
  if (warning) return tile(label, WARNED[warning.kind] ?? "Counted", "bad", `see the report of ${last.name}`);
  return tile(label, "Counted", "good", `${book.counted.revision ? `revision ${book.counted.revision}` : `version ${book.counted.version}`} in ${last.name}`);
}

function tiles(status, isStale) {
  const { margin, quorum, peers } = status;
  const missing = down(status);
  return [
    tile("This node", ...(isStale ? ["No answer", "lost", "all else here is out of date"] : READINESS[status.readiness])),
    tile("Margin above quorum", margin > 0 ? `+${margin}` : `${margin}`,
      margin > 0 ? "good" : margin < 0 ? "bad" : "warn", `${margin + quorum} sound, ${quorum} needed`),
    tile("Members linked", `${peers.length - missing.length} of ${peers.length}`, missing.length ? "warn" : "good",
      missing.length ? `down: ${listed(missing)}` : `log at round ${count(status.round)}`),
    lastNight(status),
  ];
}

function steps(phase) {
  return make("ol.steps", PHASES.map((name, index) => {
    const step = make(index < PHASES.indexOf(phase) ? "li.done" : "li", capital(name));
    if (name === phase) step.ariaCurrent = "step";
    return step;
  }));
}

// This bank's own is green only if its last book is known to be the accepted one.
function filedChip(session, name, bank) {
  const state = name === bank ? correctionState(session) : "none";
  if (state === "pending") return make("li.warn", `${name}: its correction has no receipt`);
  return make(state === "none" ? "li.good" : "li.faint", name);
}

function sessionCard(session, { bank, peers, now_unix_ms }) {
  const cutoff = session.cutoff_unix_s * 1000;
  const left = cutoff > now_unix_ms ? `, in ${span(cutoff - now_unix_ms)}` : "";
  const missing = peers.map((peer) => peer.name).filter((name) => !session.filed.includes(name));
  const kinds = Object.keys(session.demand).filter((kind) => session.demand[kind] > 0);
  const sealed = PHASES.indexOf(session.phase) > PHASES.indexOf("open");
  return make("article.card",
    make("div.row", make("h3", session.name),
      make("span.faint", cutoff ? `cut-off ${utc(cutoff)}${left}` : "manual cut-off")),
    steps(session.phase),
    session.not_kept && make("p.notice.warn", "It keeps nothing, for want of room."),
    session.passed_over && make("p.notice", "Nobody has filed, and a later night has run. It takes books until it lapses."),
    session.parked && !session.passed_over && make("p.notice.warn", "It has given up its stock, and runs once a quorum has filed."),
    session.cancelling.length > 0 && make("p.notice.warn", `Voting to cancel it: ${session.cancelling.join(", ")}.`),
    session.abandoning.length > 0 && make("p.notice.warn", `Voting to abandon it: ${session.abandoning.join(", ")}.`),
    sealed && make("p.faint", `Attempt ${session.attempt + 1}, ${count(session.step)} openings done`),
    kinds.length > 0 && make("p.faint", "Stock of secret random values for the computation"),
    kinds.map((kind) => meter(capital(kind), session.stock[kind], session.demand[kind])),
    session.extending?.length > 0 && make("p.notice.warn", `Voting for a later cut-off: ${session.extending.join(", ")}.`),
    make("p.faint", "Books"),
    meter("Receipts", session.filed.length, peers.length),
    session.filed.length > 0 && make("ul.chips", session.filed.map((name) => filedChip(session, name, bank))),
    missing.length > 0 && make("p.faint", sealed ? "No accepted book" : "No accepted book yet"),
    chips(missing, "faint"),
    session.filers && meter("Filers", session.filers.filed, session.filers.registered),
    session.filers?.pending > 0 && make("p.faint", `Filers' books under way: ${count(session.filers.pending)}`));
}

function proposalCard({ name, proposal, approved_by }, { quorum }) {
  return make("article.card",
    make("div.row", make("h3", name), make("span.faint", `proposed terms ${proposal.slice(0, 16)}`)),
    meter("Approved", approved_by.length, quorum),
    chips(approved_by, "good"));
}

function resultCard({ summary, counted, out_of_range, absent, alerts, warnings, needs_key, in_doubt }) {
  const excluded = (label, names) => names.length > 0 && make("p.warn", `${label}: ${names.join(", ")}`);
  const alert = ({ output, raised, checked, unknown, first }) => [
    make("div.row", make("strong", output),
      make(raised ? "span.bad" : unknown ? "span.warn" : "span.good",
        `${count(raised)} of ${count(checked)} raised${unknown ? `, ${count(unknown)} unknown` : ""}`)),
    chips([...first.slice(0, NAMED), raised > NAMED && `and ${count(raised - NAMED)} more`]
      .filter(Boolean), "bad"),
  ];
  return make("article.card",
    make("div.row", make("h3", summary.name), make("span.faint", `delivered ${utc(summary.delivered_unix_ms)}`)),
    make("p", summary.abandoned ? "A quorum abandoned it." : `Counted: ${counted.length} of ${counted.length + out_of_range.length + absent.length} banks`),
    warnings.map(({ text }) => make("p.bad", text)),
    excluded("Out of range", out_of_range),
    excluded("Absent", absent),
    needs_key && make("p.warn", "Its private tables, and their alerts, need the bank's key of that day."),
    in_doubt && make("p.warn", "Its private tables, and their alerts, are withheld: they can be read in more than one way."),
    alerts.flatMap(alert));
}

function liarCard({ bank, offence, evidence }) {
  return make("article.card",
    make("div.row", make("h3.bad", bank), make("span.bad", capital(offence))), make("p.faint", evidence));
}

function peerState(peer, { bank, liars }) {
  if (peer.name === bank) return make("td.faint", "this node");
  if (liars.some((liar) => liar.bank === peer.name)) return make("td.bad", peer.up ? "liar" : "liar, down");
  if (!peer.up) return make("td.warn", "down", peer.last_error && make("p.faint", peer.last_error));
  if (peer.blocked_mtu) return make("td.bad", "up", make("p.faint", `drops packets of ${peer.blocked_mtu} bytes`));
  const isSlow = peer.lag_ms >= SLOW_MS || peer.rounds_behind > SLOW_ROUNDS;
  return isSlow ? make("td.warn", "slow") : make("td.good", "up");
}

// Honest votes are ignored too when they come late, so only the other reasons are named.
function refusedVotes(votes) {
  const total = Object.values(votes).reduce((sum, more) => sum + more, 0);
  const odd = ["undecodable", "malformed", "rationed"].filter((reason) => votes[reason])
    .map((reason) => `${count(votes[reason])} ${reason}`).join(", ");
  return make("td", total ? count(total) : "–", odd && make("p.warn", odd));
}

function peerTable(status) {
  const head = ["Member", "State", "Round trip", "Lag", "Rounds behind", "Votes ignored", "Release"];
  const row = (peer) => make("tr",
    make("td", peer.name),
    peerState(peer, status),
    make("td", peer.rtt_ms === null ? "–" : span(peer.rtt_ms)),
    make("td", peer.lag_ms ? span(peer.lag_ms) : "–"),
    make("td", peer.rounds_behind ? count(peer.rounds_behind) : "–"),
    refusedVotes(peer.refused_votes),
    make(peer.release && peer.release !== status.release ? "td.warn" : "td", peer.release ?? "–"));
  return make("table",
    make("thead", make("tr", head.map((title) => make("th", title)))), make("tbody", status.peers.map(row)));
}

// A session that awaits approvals has one card: that of each of its terms.
function sessionCards(status) {
  const isProposed = ({ name, phase }) => phase === "approving" && status.proposals.some((terms) => terms.name === name);
  return [
    ...status.sessions.filter((session) => !isProposed(session)).map((session) => sessionCard(session, status)),
    ...status.proposals.toSorted((a, b) => b.approved_by.length - a.approved_by.length).map((terms) => proposalCard(terms, status)),
  ];
}

export function show(status, isStale) {
  const overview = status.last_result && overviewOf(status.last_result.name);
  fill("who", [make("strong", status.bank), ` in ${status.consortium} `,
    make("span.faint", `· roster ${status.roster.slice(0, 16)} · ${size(status.bytes_sent)} sent since start`)]);
  fill("clock", [utc(status.now_unix_ms)]);
  fill("tonight", nights(status).map((night) => tonightCard(night, status)), "No night is open or scheduled.");
  fill("notices", notices(status));
  fill("tiles", tiles(status, isStale));
  fill("sessions", sessionCards(status), "No session is under way.");
  fill("result", [overview?.answer && resultCard(overview.answer)],
    overview ? overview.error?.message ?? "Loading…" : status.results ? "This node is catching up." : "No result yet.");
  fill("liars", status.liars.map(liarCard), "None. A slow or absent member is never listed here.");
  fill("peers", [peerTable(status)]);
}
