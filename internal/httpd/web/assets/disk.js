// This module runs the buttons that start and stop the donating of disk.

import { ask, byId, plain } from "./page.js";

/**
 * act sends a request, and shows any refusal in the element with the given id.
 * @param {string} id
 * @param {() => Promise<unknown>} request
 */
async function act(id, request) {
  byId(id).textContent = "";
  try {
    await request();
  } catch (error) {
    byId(id).textContent = plain(error);
    byId(id).scrollIntoView({ block: "nearest" });
  }
}

/**
 * showDonation offers to start donating, or to stop.
 * @param {{ slices: number } | null} donor
 * @param {boolean} isLeaving
 * @param {number} unservedBytes is the size of the copies that an earlier run has donated.
 */
export function showDonation(donor, isLeaving, unservedBytes) {
  const isDonating = donor !== null && !isLeaving;
  byId("donate").hidden = isDonating;
  byId("leave").hidden = !isDonating && unservedBytes === 0;
  byId("leaving").hidden = !isLeaving;
  byId("leaving").textContent = donor?.slices
    ? "Donating has stopped. Each copy is passed on, and deleted once the swarm has proved that it has another. Leave Kestrel running until then, or start it again without --disk; kestrel leave says why any remain."
    : "Donating has stopped, and the disk is free again. Thank you.";
  byId("donate").onsubmit = (event) => {
    event.preventDefault();
    const size = /** @type {HTMLInputElement} */ (byId("donate-size")).value.trim();
    act("donate-refusal", () => ask("ui/donation", { method: "POST", body: new URLSearchParams({ size }) }));
  };
  byId("leave").onclick = () => {
    if (confirm("Stop donating, and delete the copies that this machine keeps for the swarm?")) {
      act("donate-refusal", () => ask("ui/donation", { method: "DELETE" }));
    }
  };
}
