// This script draws the volunteer's page: a chat, beside a map of the slices that are on this machine.

import * as chat from "./chat.js";
import { showDonation } from "./disk.js";
import * as limits from "./limits.js";
import * as model from "./model.js";
import { $, bytes, count, duration, get, number, plain, poll, showFigure, showLink } from "./page.js";
import { Speedometer } from "./speed.js";

// pathWords describes each kind of connection, by its name in ui/state.
const pathWords = {
  direct: "direct",
  reverse: "direct, opened by the peer on request",
  punched: "direct through NAT",
  relayed: "through a relay",
};

// last holds the previous answer from ui/state, and the time at which it came.
let last = null;
const speedometer = new Speedometer();

// Each request has a loop of its own, so that a slow one holds up only what it answers.
const refreshStateNow = poll(refreshState, () => (chat.isReplying() ? 300 : 1500));
const refreshDonationNow = poll(refreshDonation, () => 1500);
const refreshLimitsNow = poll(limits.refresh, () => 1500);

function showSelected() {
  model.select($("#model").value, chat.isReplying());
  $("#progress").hidden = !chat.isAwaitingReply();
}

// The page for joining leaves a notice for this one.
$("#notice").textContent = sessionStorage.getItem("notice");
sessionStorage.removeItem("notice");

showSelected();
chat.events.addEventListener("change", () => {
  showSelected();
  refreshStateNow();
});
limits.events.addEventListener("change", () => {
  refreshLimitsNow();
  refreshStateNow();
});
$("#prompt").addEventListener("input", model.prefetch);

// On a laptop, these parts of the page begin out of sight.
$("#to-donate").onclick = () => {
  $("#giving").scrollIntoView({ block: "end" });
  $("#donate-size").focus();
};
$("#to-limits").onclick = () => {
  $("#limits").open = true;
  $("#limits").scrollIntoView({ block: "end" });
  $("#limits input").focus();
};

async function refreshState() {
  const state = await get("ui/state");
  const seconds = last ? (performance.now() - last.at) / 1000 : Infinity;
  const rate = (key) => Math.max(0, state[key] - (last?.state[key] ?? 0)) / seconds;
  showGiving(state, rate("sent_bytes"), rate("received_bytes"));
  const recentBytesPerS = speedometer.read(state.waiting.received_bytes, state.waiting.limit_bytes_per_s);
  const bytesPerS = state.traffic.paused ? 0 : recentBytesPerS;
  showWaiting(state, bytesPerS);
  model.expectPrompt(chat.promptBytes());
  const isFirst = last === null;
  last = { state, at: performance.now() };
  if (isFirst) refreshDonationNow();
  if (state.traffic.paused) showLink(plain(state.traffic.paused), false);
  else if (state.shut_out) showLink(`Shut out: ${plain(state.shut_out)}`, false);
  else if (state.trackers > 0) showLink(`Connected to ${count(state.trackers, "tracker")}`, true);
  else showLink("No tracker answers; what is on this machine still works", false);
  $("#newer").textContent = state.newer_release ? `This swarm runs Kestrel ${state.newer_release}, which is newer. Install that when you can.` : "";
  chat.offer(state.models, state.best_fits ?? [], state.withdrawn);
  model.update({ models: state.models, withdrawn: state.withdrawn, isDonor: Boolean(state.donor), bytesPerS });
}

async function refreshDonation() {
  if (!last) return;
  const { leaving, unserved_bytes: unservedBytes } = await get("ui/donation");
  const { donor } = last.state;
  showDonation(donor, leaving, unservedBytes);
  showKept(donor, unservedBytes);
  limits.offerDisk(Boolean(donor) && !leaving);
}

function showGiving(state, upRate, downRate) {
  const { donor, traffic } = state;
  $("main").classList.toggle("donor", Boolean(donor));
  $("#since").textContent = `since ${new Date(traffic.since).toLocaleDateString(undefined, { dateStyle: "long" })}`;
  showFigure("month", bytes(traffic.month_bytes), traffic.monthly_cap_bytes ? `of ${bytes(traffic.monthly_cap_bytes)}` : "no limit");
  showFigure("sent", bytes(traffic.sent_bytes), `${bytes(upRate)}/s`);
  showFigure("received", bytes(traffic.received_bytes), `${bytes(downRate)}/s`);
  const paths = Object.entries(state.paths).filter(([, n]) => n > 0);
  const total = paths.reduce((sum, [, n]) => sum + n, 0);
  showFigure("neighbours", number(total), paths.map(([path, n]) => `${n} ${pathWords[path] ?? path}`).join("; ") || "none needed yet");
}

function showKept(donor, unservedBytes) {
  // A mirror, or a donor that is leaving, may have the largest integer for its limit.
  let limit = Number.isSafeInteger(donor?.cap_bytes) ? `; the limit is ${bytes(donor.cap_bytes)}` : "";
  if (limit && donor.room_bytes < donor.cap_bytes) limit += `, but the disk has room for only ${bytes(Math.max(0, donor.room_bytes))}`;
  if (donor) showFigure("kept", bytes(donor.used_bytes), count(donor.slices, "slice") + limit);
  else if (unservedBytes > 0) showFigure("kept", bytes(unservedBytes), "donated earlier; not donating now");
  else showFigure("kept", "–", "not donating");
}

// showWaiting shows the progress toward the first token. Once the reply has begun, it shows what any pause in the reply is
// waiting for.
function showWaiting({ waiting, traffic }, bytesPerS) {
  const first = waiting.first_token;
  const flowing = bytesPerS > 0;
  const leftS = first?.left_s || (flowing ? (first?.left_bytes ?? waiting.bytes) / bytesPerS : 0);
  const parts = first
    ? [`First token: ${Math.floor(100 * first.share)}%`, `${bytes(first.left_bytes)} to go`]
    : [`Waiting for ${count(waiting.slices, "slice")}`, bytes(waiting.bytes)];
  if (leftS > 0 && (flowing || (first && waiting.slices === 0))) parts.push(`about ${duration(leftS)}`);
  if (flowing) parts.push(`${bytes(bytesPerS)}/s${waiting.peers > 0 ? ` from ${count(waiting.peers, "source")}` : ""}`);
  else if (waiting.slices > 0) parts.push(traffic.paused ? "paused" : waiting.shut_out || "looking for a source");
  const otherwise = waiting.saving ? "Waiting for the disk to save this reply's weights" : "";
  $("#waiting").textContent = first || waiting.slices > 0 ? parts.join(" · ") : otherwise;
  $("#progress").hidden = !chat.isAwaitingReply();
  $("#first-token").hidden = !first;
  $("#first-token").value = first?.share ?? 0;
}
