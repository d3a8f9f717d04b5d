// This module runs the buttons that start and stop the donating of disk.

import { ask, byId, bytes, count, get, plain, poll, row } from "./page.js";

// restartMs is how long after a start has been accepted the node may take to come back as a donor.
const restartMs = 60_000;
let startingUntil = 0;

const isStarting = () => performance.now() < startingUntil;

/** @param {number} ms is how much longer a donor is expected to appear. */
function expectDonor(ms) {
  startingUntil = performance.now() + ms;
  byId("donate-starting").hidden = !isStarting();
  if (isStarting()) {
    byId("donate").hidden = true;
    document.body.dataset.absence = "Kestrel is restarting, to donate";
  } else {
    delete document.body.dataset.absence;
  }
}

/** @param {unknown} error */
function showRefusal(error) {
  byId("donate-refusal").textContent = plain(error);
  byId("donate-refusal").scrollIntoView({ block: "nearest" });
}

/** @param {string} size */
async function start(size) {
  showRefusal("");
  expectDonor(Infinity);
  try {
    await ask("ui/donation", { method: "POST", body: new URLSearchParams({ size }) });
  } catch (error) {
    // The restart may cut the connection before the answer has come.
    if (!(error instanceof TypeError)) {
      expectDonor(0);
      byId("donate").hidden = false;
      byId("donate-size").focus();
      showRefusal(error);
      return;
    }
  }
  expectDonor(restartMs);
  setTimeout(() => isStarting() || expectDonor(0), restartMs + 1);
}

const byModel = /** @type {HTMLDetailsElement} */ (byId("by-model"));
byModel.ontoggle = poll(async () => {
  if (!byModel.open) return;
  /** @type {{ name: string, version: string, bytes: number, sent_bytes: number }[]} */
  const donated = await get("ui/donated");
  byId("donated").replaceChildren(...donated.map((d) => row(d.name, d.version, bytes(d.bytes), bytes(d.sent_bytes))));
}, () => 5000);

/**
 * showDonation offers to start donating, or to stop.
 * @param {{ slices: number } | null} donor
 * @param {boolean} isLeaving
 * @param {number} unservedBytes is the size of the copies that an earlier run has donated.
 */
export function showDonation(donor, isLeaving, unservedBytes) {
  const isDonating = donor !== null && !isLeaving;
  if (isDonating) expectDonor(0);
  byModel.hidden = donor === null;
  byId("donate").hidden = isDonating || isStarting();
  byId("leave").hidden = !isDonating && unservedBytes === 0;
  byId("leaving").hidden = !isLeaving;
  byId("leaving").textContent = donor?.slices
    ? `Donating has stopped, and ${count(donor.slices, "copy is", "copies are")} still here. Each is deleted once the swarm has proved that it has another, which may be only the operator's. Leave Kestrel running until then, or run kestrel leave, which says why any remain.`
    : "Donating has stopped, and the disk is free again. Thank you.";
  byId("donate").onsubmit = (event) => {
    event.preventDefault();
    const size = /** @type {HTMLInputElement} */ (byId("donate-size")).value.trim();
    start(size);
  };
  byId("leave").onclick = () => {
    if (confirm("Stop donating, and delete the copies that this machine keeps for the swarm?")) {
      showRefusal("");
      ask("ui/donation", { method: "DELETE" }).catch(showRefusal);
    }
  };
}
