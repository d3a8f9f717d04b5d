// This script draws the volunteer's page: a chat, beside a map of the slices that are on this machine.

import * as chat from "./chat.js";
import { showDonation, showRemove } from "./disk.js";
import * as limits from "./limits.js";
import { SliceMap } from "./map.js";
import { $, ask, bytes, count, duration, get, number, poll, showFigure, showLink } from "./page.js";
import { Speedometer } from "./speed.js";

const map = new SliceMap($(".map"), $(".legend"), [
  { from: 0, colour: "--empty", label: "not downloaded" },
  { from: 1, colour: "--arriving", label: "arriving" },
  { from: 2, colour: "--donated", label: "kept for others", glows: true },
  { from: 3, colour: "--accent", label: "fetched for your chats", glows: true },
]);

// pathWords describes each kind of connection, by its name in ui/state.
const pathWords = {
  direct: "direct",
  reverse: "direct, opened by the peer on request",
  punched: "direct through NAT",
  relayed: "through a relay",
};

// forecastFor names the model whose forecast is shown. It is null if the forecast must be fetched again.
let forecastFor = null;
// idleRefusal is the error from the last request for a background download, or "".
let idleRefusal = "";
// typing is true if the user has begun a message since the model changed, or a reply began or ended.
let typing = false;
// last holds the previous answer from ui/state, and the time at which it came.
let last = null;
const speedometer = new Speedometer();

const refreshNow = poll(refresh, () => (chat.isReplying() ? 300 : 1500));
chat.events.addEventListener("change", () => {
  forecastFor = null;
  idleRefusal = "";
  $("#remove-refusal").textContent = "";
  typing = false;
  $("#progress").hidden = !chat.isAwaitingReply();
  refreshNow();
});
limits.events.addEventListener("change", () => refreshNow());
// Weights are prefetched once the user begins to type. Merely selecting a model downloads nothing.
$("#prompt").addEventListener("input", () => {
  if (typing || !$("#model").value) return;
  typing = true;
  setIdleGoal("likely");
});

async function refresh() {
  const state = await get("ui/state");
  const seconds = last ? (performance.now() - last.at) / 1000 : Infinity;
  const rate = (key) => Math.max(0, state[key] - (last?.state[key] ?? 0)) / seconds;
  showGiving(state, rate("sent_bytes"), rate("received_bytes"));
  const bytesPerS = speedometer.read(state.waiting.received_bytes, state.waiting.limit_bytes_per_s);
  showWaiting(state, bytesPerS);
  last = { state, at: performance.now() };
  if (state.traffic.paused) showLink(state.traffic.paused.replaceAll("`", ""), false);
  else if (state.shut_out) showLink(`Shut out: ${state.shut_out.replaceAll("`", "")}`, false);
  else if (state.trackers > 0) showLink(`Connected to ${count(state.trackers, "tracker")}`, true);
  else showLink("No tracker answers; what is on this machine still works", false);
  const { leaving, unserved_bytes: unservedBytes } = await get("ui/donation");
  showDonation(ask, state.donor, leaving, unservedBytes);
  showKept(state.donor, unservedBytes);
  await limits.refresh(Boolean(state.donor) && !leaving);

  chat.offer([...state.models.map((m) => m.name), ...state.withdrawn]);
  const model = state.models.find((m) => m.name === $("#model").value);
  $(".map").style.visibility = model ? "" : "hidden";
  if (!model) {
    showUnlisted(state.withdrawn.includes($("#model").value));
    return;
  }
  const grid = await get(`ui/map?model=${encodeURIComponent(model.name)}`);
  showModel(model, grid);
  // A donor's process starts its chatter only on demand, and until then cannot see the slices that chats have only begun.
  showRemove(ask, grid.fetched || state.donor ? model.name : "");
  showIdle(model, grid, bytesPerS);
  if (forecastFor !== model.name && !chat.isReplying()) {
    await showForecast(model, grid);
    forecastFor = model.name;
  }
}

function showModel(model, grid) {
  map.show(grid);
  const share = ((100 * grid.local_bytes) / model.bytes).toFixed(1);
  $("#local").textContent =
    `${number(grid.local_slices)} of ${count(model.slices, "slice")} · ${bytes(grid.local_bytes)} of ${bytes(model.bytes)} · ${share}%`;
  $("#about").textContent = [model.description, model.license && `Licence: ${model.license}`].filter(Boolean).join(" · ");
}

// showUnlisted takes away what the page has said of another model, when the catalogue lacks the one that is selected.
function showUnlisted(isHere) {
  $("#about").textContent = isHere ? "The operator has withdrawn this model. Only what is on this machine works." : "";
  $("#local").textContent = "";
  $("#caution").textContent = "";
  $("#idle").hidden = true;
  showRemove(ask, isHere ? $("#model").value : "");
  forecastFor = null;
}

// showForecast says what a first chat will cost, which users must know before they wait for it.
async function showForecast(model, grid) {
  const f = await get(`ui/forecast?model=${encodeURIComponent(model.name)}`);
  const download = (n) => `${bytes(n)} (about ${duration(n / f.bytes_per_s)})`;
  const notes = [];
  if (model.engine === "synth") {
    notes.push("This model is synthetic, for testing: its replies are meaningless words.");
  } else if (!f) {
    notes.push(`A first chat is likely to need ${bytes(grid.first_reply_bytes)} of this model by the end of its reply.`);
  } else if (f.first) {
    notes.push(`A first chat is likely to download ${download(f.first_token_bytes)} before its first token,`,
      `and ${download(f.first_reply_bytes)} by the end of its reply. Later chats reuse that.`);
    if (f.speed_assumed) notes.push(`The times assume ${bytes(f.bytes_per_s)}/s.`);
  }
  if (f?.memory_bytes > 0 && f.least_memory_bytes > f.memory_bytes) {
    notes.push(`It needs ${bytes(f.least_memory_bytes)} of memory, and this machine has ${bytes(f.memory_bytes)}.`);
  }
  if (f?.hopeless) {
    notes.push(`Chatting with it is hopeless on this machine: each token would take about ${duration(1 / f.tokens_per_s)}.`);
  }
  if (f?.unsupported) notes.splice(0, notes.length, `This model cannot run here: ${f.unsupported}.`);
  $("#caution").textContent = notes.join(" ");
}

// setIdleGoal sets how much of the selected model is downloaded in the background, while the link is idle.
async function setIdleGoal(goal) {
  idleRefusal = "";
  try {
    await ask("ui/idle", { method: "POST", body: new URLSearchParams({ model: $("#model").value, goal }) });
  } catch (error) {
    idleRefusal = error.message;
  }
  refreshNow();
}

function showIdle(model, grid, bytesPerS) {
  const leftBytes = model.bytes - grid.local_bytes;
  const timeLeft = bytesPerS > 0 ? ` About ${duration(leftBytes / bytesPerS)} left, at ${bytes(bytesPerS)}/s.` : "";
  const whole = grid.idle_goal === "whole";
  const doing = {
    likely: "Fetching what your next message is likely to need.",
    fill: `Your chats need most of this model, so the rest is fetched while your connection is idle.${timeLeft}`,
    whole: grid.idle_halted ? `Waiting to fetch the rest: ${grid.idle_halted}.` : `Fetching the rest while your connection is idle.${timeLeft}`,
  };
  $("#idle").hidden = grid.local_slices === model.slices;
  $("#idle span").textContent = (idleRefusal || (doing[grid.idle_goal] ?? "")).replaceAll("`", "");
  $("#idle button").textContent = whole ? "Stop" : `Fetch the other ${bytes(leftBytes)} in the background`;
  $("#idle button").onclick = () => setIdleGoal(whole ? "" : "whole");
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
function showWaiting({ waiting }, bytesPerS) {
  const first = waiting.first_token;
  const flowing = bytesPerS > 0;
  const leftS = first?.left_s || (flowing ? (first?.left_bytes ?? waiting.bytes) / bytesPerS : 0);
  const parts = first
    ? [`First token: ${Math.floor(100 * first.share)}%`, `${bytes(first.left_bytes)} to go`]
    : [`Waiting for ${count(waiting.slices, "slice")}`, bytes(waiting.bytes)];
  if (leftS > 0 && (flowing || (first && waiting.slices === 0))) parts.push(`about ${duration(leftS)}`);
  if (flowing) parts.push(`${bytes(bytesPerS)}/s${waiting.peers > 0 ? ` from ${count(waiting.peers, "source")}` : ""}`);
  else if (waiting.slices > 0) parts.push(waiting.shut_out || "looking for a source");
  $("#waiting").textContent = first || waiting.slices > 0 ? parts.join(" · ") : "";
  $("#progress").hidden = !chat.isAwaitingReply();
  $("#first-token").hidden = !first;
  $("#first-token").value = first?.share ?? 0;
}
