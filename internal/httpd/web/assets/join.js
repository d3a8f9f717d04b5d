// This script runs the page that asks for an invite. It gives way to the volunteer's page once the machine is in a swarm, whether
// it has joined here or in a terminal.

import { ask, byId, plain, poll } from "./page.js";

const invite = /** @type {HTMLTextAreaElement} */ (byId("invite"));
const button = /** @type {HTMLButtonElement} */ (byId("join-button"));

// Only the volunteer's page has anything in ui/state, and nothing answers while it starts.
poll(() => ask("ui/state", {}).then(({ status }) => void (status === 200 && location.reload()), () => {}), () => 500);

invite.onkeydown = (/** @type {KeyboardEvent} */ event) => {
  if (event.key !== "Enter" || event.isComposing) return;
  event.preventDefault();
  button.click();
};

byId("joining").onsubmit = async (event) => {
  event.preventDefault();
  button.disabled = true;
  byId("join-refusal").textContent = "";
  byId("join-state").textContent = "Asking the swarm…";
  try {
    const response = await ask("ui/join", { method: "POST", body: new URLSearchParams({ invite: invite.value }) });
    const notice = `You have joined the swarm whose key is ${await response.json()}. Kestrel takes only models that it has signed.`;
    byId("join-state").textContent = notice;
    sessionStorage.setItem("notice", notice);
  } catch (error) {
    byId("join-state").textContent = "";
    byId("join-refusal").textContent = error instanceof TypeError ? "Kestrel is not running." : plain(error);
    button.disabled = false;
  }
};
