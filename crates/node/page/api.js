// Asks the node, by way of `tidewater page`. The page's own address is all the right that it needs.

const ANSWER_MS = 30_000;

// A port that refuses connections for this long, while the browser is online, has lost its command.
const REFUSED_MS = 10_000;
const ENDED = "This page has ended. Run `tidewater page` again.";

// What the command puts on each answer. No request carries it, so nobody who takes the port can learn it.
let seal;
let refusedSince = null;
let hasEnded = false;
let showEnd = () => {};

export const onEnd = (show) => { showEnd = show; };
export const sessionPath = (name) => `v1/sessions/${encodeURIComponent(name)}`;
export const resultPath = (name) => `v1/results/${encodeURIComponent(name)}`;

// Once the command has stopped, anyone may take its port. So the page then asks and believes nothing more.
function end(reason) {
  if (!hasEnded) showEnd(reason);
  hasEnded = true;
  sessionStorage.clear();
}

// An error is `lasting` if asking again would not help. Once the page has ended, a request never
// settles, so that no code draws its answer.
export async function request(path, read, timeoutMs = ANSWER_MS) {
  const never = new Promise(() => {});
  if (hasEnded) return never;
  let outcome;
  try {
    const response = await fetch(path, { signal: AbortSignal.timeout(timeoutMs) });
    refusedSince = null;
    seal ??= response.headers.get("tidewater-page");
    if (!seal || seal !== response.headers.get("tidewater-page")) end(ENDED);
    if (response.status === 401) end("This page's token is wrong, or has been revoked.");
    outcome = response.ok ? { answer: await read(response) } : { error: await refusal(response) };
  } catch (error) {
    refusedSince = error.name === "TypeError" && navigator.onLine ? refusedSince ?? performance.now() : null;
    if (refusedSince !== null && performance.now() - refusedSince > REFUSED_MS) end(ENDED);
    outcome = { error: new Error(navigator.onLine ? "it does not answer" : "this browser is offline") };
  }
  if (hasEnded) return never;
  if (outcome.error) throw outcome.error;
  return outcome.answer;
}

async function refusal(response) {
  const problem = await response.json().catch(() => ({ message: `a proxy answered ${response.status}` }));
  return Object.assign(new Error(problem.message), { code: problem.code, lasting: response.status < 500 });
}

export const ask = (path, timeoutMs) => request(path, (response) => response.json(), timeoutMs);
