// What the page knows beyond the status. It is fetched on the side, so that no slow answer holds up
// the status.

import { ask, resultPath, sessionPath } from "./api.js";

const BOOK_MS = 5000;

// By path: the last answer or lasting refusal, and whether a request is under way.
const kept = new Map();

let redraw = () => {};
export function onFirstAnswer(draw) {
  redraw = draw;
}

// Gives what is known so far, and asks again unless that is final. The node audits each refusal of
// a right and each reading of a result, so those are never repeated.
function detail(path, isFinal, timeoutMs) {
  if (!kept.has(path)) kept.set(path, { isPending: true });
  const entry = kept.get(path);
  if (entry.isAsked || entry.isFinal) return entry;
  entry.isAsked = true;
  ask(path, timeoutMs).then((answer) => ({ answer }), (error) => ({ error })).then(({ answer, error }) => {
    const wasPending = entry.isPending;
    Object.assign(entry, { answer, error, isPending: false });
    entry.isFinal = error?.code === "forbidden" || isFinal(answer, error);
    if (wasPending) redraw();
    entry.isAsked = false;
  });
  return entry;
}

export const overviewOf = (name) => detail(resultPath(name), (answer, error) => answer || error.lasting);

// A token that may neither read nor file gets no answer.
export function bookOf(name, isDelivered) {
  const isSettled = (book) => isDelivered && book && book.later?.state !== "dealing";
  return detail(`${sessionPath(name)}/book`, isSettled, BOOK_MS);
}

export function whyUnknown(error) {
  if (!error) return "asking the node";
  return error.code === "forbidden" ? "this token may not ask which" : `the node cannot say which: ${error.message}`;
}

// The sessions that this tab saw open, and that are gone without a result. A later result ends their notices.
export function cancelled({ sessions, results }) {
  const running = sessions.filter(({ phase }) => phase !== "approving").map(({ name }) => name);
  const seen = new Set([...JSON.parse(sessionStorage.getItem("seen") ?? "[]"), ...running]);
  const gone = [...seen].filter((name) => !sessions.some((session) => session.name === name));
  const ended = [];
  for (const name of gone) {
    const entry = detail(sessionPath(name), (progress, error) => progress?.delivered || error?.code === "closed");
    if (entry.answer?.delivered) seen.delete(name);
    if (!entry.error?.lasting) continue;
    entry.resultsThen ??= results;
    if (results > entry.resultsThen) seen.delete(name);
    else ended.push({ name, cause: entry.error.message });
  }
  sessionStorage.setItem("seen", JSON.stringify([...seen].slice(-10)));
  return ended;
}
