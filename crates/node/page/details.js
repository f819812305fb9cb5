// What the page knows beyond the status. It is fetched on the side, so that no slow answer holds up
// the status.

import { ask, onSignOut, resultPath, sessionPath } from "./api.js";

const BOOK_MS = 5000;

// By path: the last answer or lasting refusal, and whether a request is under way.
const kept = new Map();
onSignOut(() => kept.clear());

// Gives what is known so far, and asks again unless that is final.
function detail(path, isFinal, timeoutMs) {
  if (!kept.has(path)) kept.set(path, {});
  const entry = kept.get(path);
  if (!entry.isAsked && !entry.isFinal) {
    entry.isAsked = true;
    ask(path, timeoutMs).then(
      (answer) => Object.assign(entry, { answer, error: null, isAsked: false, isFinal: isFinal(answer) }),
      (error) => Object.assign(entry, { answer: null, error, isAsked: false, isFinal: ["forbidden", "closed"].includes(error.code) }));
  }
  return entry;
}

export const overviewOf = (name) => detail(resultPath(name), () => true);

// A token that may neither read nor file gets none.
export function bookOf(name, isDelivered) {
  const isSettled = ({ later }) => isDelivered && later?.state !== "dealing";
  return detail(`${sessionPath(name)}/book`, isSettled, BOOK_MS).answer;
}

// The sessions that this tab saw open, and that are gone without a result.
export function cancelled({ sessions }) {
  const running = sessions.filter(({ phase }) => phase !== "approving").map(({ name }) => name);
  const seen = new Set([...JSON.parse(sessionStorage.getItem("seen") ?? "[]"), ...running]);
  const gone = [...seen].filter((name) => !sessions.some((session) => session.name === name));
  const ended = [];
  for (const name of gone) {
    const entry = detail(sessionPath(name), (progress) => "delivered" in progress);
    if (entry.answer?.delivered) seen.delete(name);
    if (entry.error?.lasting) ended.push({ name, cause: entry.error.message });
  }
  sessionStorage.setItem("seen", JSON.stringify([...seen].slice(-10)));
  return ended;
}
