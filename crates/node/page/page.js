// Keeps the status fresh.

import { ask, onEnd } from "./api.js";
import { onFirstAnswer } from "./details.js";
import { showProposals } from "./proposals.js";
import { followResults } from "./report.js";
import { byId, utc } from "./shared.js";
import { show } from "./status.js";
import { lacksAReceipt } from "./tonight.js";

const REFRESH_MS = 1000;
// A node answers for its status at once, so one that takes this long has stopped.
const SILENCE_MS = 5000;

function showFault(fault) {
  byId("fault").hidden = !fault;
  if (byId("fault").textContent !== (fault ?? "")) byId("fault").textContent = fault;
}

// What the tab's title says, for a reader who is looking at another.
function alarms(status) {
  const isStalled = status.stall || status.sessions.some((session) => session.stall);
  return [isStalled && "Stalled", lacksAReceipt(status) && "No receipt", status.awaiting.warnings.length > 0 && "Warning"];
}

// `last` is the newest status that the page has had.
async function refresh(last) {
  const { status = last, error } = await ask("v1/status", SILENCE_MS).then((status) => ({ status }), (error) => ({ error }));
  setTimeout(() => refresh(status), REFRESH_MS);
  const age = status ? ` This page shows how things stood at ${utc(status.now_unix_ms)}.` : "";
  showFault(error && `No status from the node: ${error.message}.${age}`);
  const alarm = error ? "No answer" : alarms(status);
  document.title = [alarm, status?.bank, "Tidewater"].flat().filter(Boolean).join(" · ");
  if (!status) return;
  byId("status").hidden = false;
  byId("status").classList.toggle("stale", Boolean(error));
  const draw = () => show(status, Boolean(error));
  draw();
  onFirstAnswer(draw);
  if (error) return;
  followResults(status.results);
  showProposals(status);
}

// No figure stays behind, as none can be kept true.
onEnd((reason) => {
  document.querySelectorAll("[data-filled]").forEach((part) => part.replaceChildren());
  document.title = "Ended · Tidewater";
  byId("status").hidden = true;
  showFault(reason);
});

refresh();
