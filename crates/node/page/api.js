// Asks the node, for one reader at a time.

const ANSWER_MS = 30_000;

// Ends with its reader, and so does every request and task that was started for that reader.
let visit = new AbortController();
const endings = [];

export const token = () => sessionStorage.getItem("token");
export const currentVisit = () => visit.signal;
export const onSignOut = (forget) => endings.push(forget);
export const sessionPath = (name) => `v1/sessions/${encodeURIComponent(name)}`;
export const resultPath = (name) => `v1/results/${encodeURIComponent(name)}`;

export function signOut(reason) {
  visit.abort();
  visit = new AbortController();
  sessionStorage.clear();
  endings.forEach((forget) => forget(reason));
}

// An error is `lasting` if asking again would not help. Once its reader has left, a request never
// settles, so that no code draws its answer for the next one.
export async function request(path, read, timeoutMs = ANSWER_MS) {
  const own = visit.signal;
  const headers = { Authorization: `Bearer ${token()}` };
  let outcome;
  try {
    const response = await fetch(path, { headers, signal: AbortSignal.any([own, AbortSignal.timeout(timeoutMs)]) });
    if (response.status === 401 && !own.aborted) signOut("Signed out: the token is wrong, or has been revoked.");
    outcome = response.ok ? { answer: await read(response) } : { error: await refusal(response) };
  } catch (error) {
    outcome = { error: new Error(error.name === "TimeoutError" ? "it does not answer" : "it cannot be reached") };
  }
  if (own.aborted) return new Promise(() => {});
  if (outcome.error) throw outcome.error;
  return outcome.answer;
}

async function refusal(response) {
  const problem = await response.json().catch(() => ({ message: `a proxy answered ${response.status}` }));
  return Object.assign(new Error(problem.message), { code: problem.code, lasting: response.status < 500 });
}

export const ask = (path, timeoutMs) => request(path, (response) => response.json(), timeoutMs);
