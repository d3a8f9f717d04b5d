// The volunteer's page: a chat, beside the slices that it brings to this machine.

import { SliceMap } from "./map.js";
import { $, ask, bytes, count, duration, element, get, number, poll, showFigure, showLink } from "./page.js";

const map = new SliceMap($(".map"), $(".legend"), [
  { from: 0, colour: "--empty", label: "in the swarm" },
  { from: 1, colour: "--arriving", label: "arriving" },
  { from: 2, colour: "--donated", label: "kept for others", glows: true },
  { from: 3, colour: "--accent", label: "fetched for your chats", glows: true },
]);

let history = [];
let replying = null; // the AbortController of the reply under way
let last = null; // the previous state, and when it came

const refreshNow = poll(refresh, () => (replying ? 300 : 1500));

async function refresh() {
  const state = await get("ui/state");
  const seconds = last ? (performance.now() - last.at) / 1000 : Infinity;
  const rate = (key) => Math.max(0, state[key] - (last?.state[key] ?? 0)) / seconds;
  showGiving(state, rate("sent_bytes"), rate("received_bytes"));
  showWaiting(state);
  last = { state, at: performance.now() };
  if (state.traffic.paused) showLink(state.traffic.paused.replaceAll("`", ""), false);
  else if (state.trackers > 0) showLink(`Connected to ${count(state.trackers, "tracker")}`, true);
  else showLink("No tracker answers; what is on this machine still works", false);

  showChoices(state.models);
  const model = state.models.find((m) => m.name === $("#model").value);
  if (model) showModel(model, await get(`ui/map?model=${encodeURIComponent(model.name)}`));
}

function showChoices(models) {
  const select = $("#model");
  const chosen = select.value;
  if (models.map((m) => m.name).join() !== [...select.options].map((o) => o.value).join()) {
    select.replaceChildren(...models.map((m) => new Option(m.name, m.name, false, m.name === chosen)));
  }
  $("#send").disabled = models.length === 0;
}

function showModel(model, grid) {
  map.show(grid);
  const share = ((100 * grid.local_bytes) / model.bytes).toFixed(1);
  $("#local").textContent =
    `${number(grid.local_slices)} of ${count(model.slices, "slice")} · ${bytes(grid.local_bytes)} of ${bytes(model.bytes)} · ${share}%`;
  $("#caution").textContent =
    model.engine === "synth"
      ? "This model is synthetic: its replies are exact, but they are not language."
      : `A first chat can fetch 40% of a model or more, which here is ${bytes(0.4 * model.bytes)}. Nothing that stays on disk is fetched twice.`;
}

function showGiving(state, upRate, downRate) {
  const { donor, traffic } = state;
  $("main").classList.toggle("donor", Boolean(donor));
  $("#since").textContent = `since ${new Date(traffic.since).toLocaleDateString(undefined, { dateStyle: "long" })}`;
  showFigure("month", bytes(traffic.month_bytes), traffic.monthly_cap_bytes ? `of ${bytes(traffic.monthly_cap_bytes)}` : "no cap");
  showFigure("sent", bytes(traffic.sent_bytes), `${bytes(upRate)}/s`);
  showFigure("received", bytes(traffic.received_bytes), `${bytes(downRate)}/s`);
  if (donor) showFigure("kept", bytes(donor.used_bytes), `${count(donor.slices, "slice")} in ${bytes(donor.cap_bytes)}`);
  else showFigure("kept", "–", "try kestrel donate");
  const paths = Object.entries(state.paths).filter(([, n]) => n > 0);
  const total = paths.reduce((sum, [, n]) => sum + n, 0);
  showFigure("neighbours", number(total), paths.map(([path, n]) => `${n} ${path}`).join(", ") || "none needed yet");
}

// showWaiting shows the whole wait for the first token and, once the reply has begun, each pause in it.
function showWaiting({ waiting }) {
  const first = waiting.first_token;
  const flowing = waiting.peers > 0 && waiting.bytes_per_s > 0;
  const leftS = first ? first.left_s : waiting.bytes / waiting.bytes_per_s;
  const parts = first
    ? [`First token: ${Math.floor(100 * first.share)}%`, `${bytes(first.left_bytes)} to go`]
    : [`Waiting for ${count(waiting.slices, "slice")}`, bytes(waiting.bytes)];
  if (leftS > 0 && (flowing || (first && waiting.slices === 0))) parts.push(`about ${duration(leftS)}`);
  if (flowing) parts.push(`${bytes(waiting.bytes_per_s)}/s from ${count(waiting.peers, "source")}`);
  else if (waiting.slices > 0) parts.push("looking for holders");
  $("#waiting").textContent = first || waiting.slices > 0 ? parts.join(" · ") : "";
  $("#first-token").hidden = !first;
  $("#first-token").value = first?.share ?? 0;
}

function say(role, text) {
  const item = $("#messages").appendChild(element("li", text, role));
  item.scrollIntoView({ block: "nearest" });
  return item;
}

// pieces yields a streamed reply, and throws unless it ends as it should.
async function* pieces(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  for (let rest = ""; ; ) {
    const { value, done } = await reader.read();
    if (done) throw new Error("The reply was cut off.");
    const lines = (rest + value).split("\n");
    rest = lines.pop();
    for (const line of lines.filter((l) => l.startsWith("data: "))) {
      if (line === "data: [DONE]") return;
      const event = JSON.parse(line.slice("data: ".length));
      if (event.error) throw new Error(event.error.message);
      yield event.choices[0].delta.content ?? "";
    }
  }
}

async function converse(prompt) {
  const messages = [...history, { role: "user", content: prompt }];
  say("user", prompt);
  const reply = say("assistant", "");
  setReplying(new AbortController());
  let failed = false; // a turn that fails leaves the conversation as it was; one that the user stops is kept
  try {
    const body = JSON.stringify({ model: $("#model").value, messages, stream: true });
    for await (const piece of pieces(await ask("v1/chat/completions", { method: "POST", body, signal: replying.signal }))) {
      reply.append(piece);
      reply.scrollIntoView({ block: "nearest" });
    }
  } catch (error) {
    failed = !replying.signal.aborted;
    if (failed) say("error", error.message);
  }
  if (!reply.textContent) reply.remove();
  else if (!failed) history = [...messages, { role: "assistant", content: reply.textContent }];
  setReplying(null);
}

function setReplying(controller) {
  replying = controller;
  $("#send").textContent = replying ? "Stop" : "Send";
  $("#model").disabled = Boolean(replying);
  refreshNow();
}

$("form").onsubmit = (event) => {
  event.preventDefault();
  const prompt = $("#prompt").value.trim();
  if (replying) {
    replying.abort();
  } else if (prompt) {
    $("#prompt").value = "";
    converse(prompt);
  }
};

$("#prompt").onkeydown = (event) => {
  if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
  event.preventDefault();
  if (!replying) $("#send").click();
};

$("#model").onchange = () => {
  history = [];
  $("#messages").replaceChildren();
  refreshNow();
};
