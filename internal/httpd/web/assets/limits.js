// This module runs the form for the owner's limits, and the Pause button. A change applies at once and is saved, as with
// kestrel config.

import { $, ask, get, plain } from "./page.js";

// events dispatches "change" when the user has changed a limit on this page.
export const events = new EventTarget();

const form = $("#limits form");

// refresh shows the limits in force, except in a field that is being edited or was refused.
export async function refresh() {
  const limits = await get("ui/limits");
  const paused = limits.paused === "true";
  $("#pause").textContent = paused ? "Resume" : "Pause";
  $("#pause").onclick = () => change("paused", paused ? "" : "true");
  for (const field of form.elements) {
    if (field !== document.activeElement && !field.ariaInvalid) field.value = limits[field.name].replace(/^0$/, "unlimited");
  }
}

// offerDisk shows or hides the field for a donor's disk.
export function offerDisk(isDonor) {
  form.elements.disk.parentElement.hidden = !isDonor;
}

// refusals has why each setting was last refused, or "", by its name.
const refusals = new Map();

// change sends a setting's new value to the node, and returns whether the node accepted it.
async function change(name, value) {
  let refusal = "";
  let override = "";
  try {
    const response = await ask("ui/limits", { method: "POST", body: new URLSearchParams({ name, value }) });
    ({ override } = await response.json());
  } catch (error) {
    refusal = plain(error);
  }
  refusals.set(name, refusal);
  $("#refusal").textContent = [...refusals.values()].filter(Boolean).join(" ");
  $("#overridden").hidden = !override;
  $("#overridden").textContent = `Kestrel was started with ${override}, which outranks what is saved. Leave that out at the next start, or this change is undone.`;
  if (refusal || override) $(refusal ? "#refusal" : "#overridden").scrollIntoView({ block: "nearest" });
  events.dispatchEvent(new Event("change"));
  return !refusal;
}

// changes counts the changes to the form, so that only the last can be called saved.
let changes = 0;

form.onchange = async ({ target: field }) => {
  const mine = ++changes;
  $("#saved").textContent = "";
  const taken = await change(field.name, field.value.trim());
  field.ariaInvalid = taken ? null : "true";
  if (!taken || mine !== changes) return;
  // A donor frees its disk only as the swarm proves that it has other copies.
  const effect = field.name === "disk" ? "Copies beyond it go once the swarm has others" : "It is in force now";
  $("#saved").textContent = `Saved: ${field.parentElement.textContent.trim().toLowerCase()}. ${effect}.`;
  $("#saved").scrollIntoView({ block: "nearest" });
};
