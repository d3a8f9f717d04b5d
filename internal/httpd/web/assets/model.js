// This module runs everything on the volunteer's page that is about one model: its map, figures, forecast and buttons.
//
// All that is known of the model is in one Selection, which is replaced as soon as another model is selected. An answer from the
// node goes to the Selection that asked for it, and only the current one is drawn. So however late an answer is, no figure and
// no button belongs to another model than the selected one.

import { allowPictures } from "./attachments.js";
import { SliceMap } from "./map.js";
import { ask, byId, bytes, count, duration, get, number, plain, poll } from "./page.js";

/** @typedef {{ name: string, engine: string, slices: number, bytes: number, description?: string, license?: string, facts?: { sees?: boolean } }} Model */
/**
 * @typedef {object} Grid is the answer of ui/map.
 * @property {number} local_slices
 * @property {number} local_bytes
 * @property {number} first_reply_bytes
 * @property {boolean} fetched
 * @property {Held[]} other_versions
 * @property {"" | "likely" | "fill" | "whole"} idle_goal
 * @property {string} idle_halted
 */
/**
 * @typedef {object} Forecast is the answer of ui/forecast.
 * @property {boolean} first
 * @property {number} first_token_bytes
 * @property {number} first_reply_bytes
 * @property {number} bytes_per_s
 * @property {boolean} speed_assumed
 * @property {number} memory_bytes
 * @property {number} least_memory_bytes
 * @property {boolean} hopeless
 * @property {number} tokens_per_s
 * @property {string} unsupported
 */
/** @typedef {{ version: string, bytes: number }} Held is what the chats have of one version of a model. */
/** @typedef {{ models: Model[], withdrawn: string[], isDonor: boolean, bytesPerS: number }} Machine */

class Selection {
  /** requests is aborted when another model is selected, since a browser keeps only six connections to the node. */
  requests = new AbortController();
  /** @type {Grid | null} */
  grid = null;
  gridError = "";
  /** @type {Forecast | null} is null also if no chatter is running to make one. */
  forecast = null;
  /** forecastAfter is the count of changes that forecast reflects, or -1 if there has been no answer yet. */
  forecastAfter = -1;
  /** changes counts the calls of select, since a reply that begins or ends outdates the forecast. */
  changes = 0;
  idleRefusal = "";
  /** isPrefetching is true once the user has begun a message. */
  isPrefetching = false;

  /** @param {string} name */
  constructor(name) {
    this.name = name;
  }

  /** @param {string} path */
  get(path) {
    return get(`${path}?model=${encodeURIComponent(this.name)}&prompt_bytes=${promptBytes}`, { signal: this.requests.signal });
  }
}

/** @type {Machine} */
let machine = { models: [], withdrawn: [], isDonor: false, bytesPerS: 0 };
let selected = new Selection("");
let isReplying = false;
// promptBytes is the length of the prompt that the forecast is for.
let promptBytes = 0;
// lacksEngine says whether llama.cpp has yet to be installed. It is null until the node has answered.
/** @type {boolean | null} */
let lacksEngine = null;

const listed = () => machine.models.find(({ name }) => name === selected.name);

const map = new SliceMap(byId("map"), byId("legend"), [
  { from: 0, colour: "--empty", label: "not downloaded" },
  { from: 1, colour: "--arriving", label: "arriving" },
  { from: 2, colour: "--donated", label: "kept for others", glows: true },
  { from: 3, colour: "--accent", label: "fetched for your chats", glows: true },
]);

const refreshGridNow = poll(refreshGrid, () => (isReplying ? 300 : 1500));
const refreshForecastNow = poll(refreshForecast, () => 1500);
const refreshEngineNow = poll(refreshEngine, () => 1500);

/**
 * select says which model is selected, and whether a reply is in progress. Call it when either changes, or another conversation is opened.
 * @param {string} name
 * @param {boolean} replying
 */
export function select(name, replying) {
  if (name !== selected.name) {
    selected.requests.abort();
    selected = new Selection(name);
  }
  isReplying = replying;
  selected.changes++;
  selected.idleRefusal = "";
  selected.isPrefetching = false;
  byId("remove-refusal").textContent = "";
  draw();
  refreshGridNow();
}

/**
 * update takes what ui/state says of the catalogue and of this machine.
 * @param {Machine} latest
 */
export function update(latest) {
  const wasListed = Boolean(listed());
  machine = latest;
  draw();
  if (!wasListed) refreshGridNow();
}

/**
 * expectPrompt says how long the next prompt is, since a long one needs more of the model.
 * @param {number} length
 */
export function expectPrompt(length) {
  // Each forecast measures this machine's speed, so small changes get none.
  const isFarOff = Math.abs(length - promptBytes) > Math.max(120, Math.min(length, promptBytes) / 4);
  if (!isFarOff || selected.forecast?.first === false) return;
  promptBytes = length;
  selected.changes++;
  refreshForecastNow();
}

/** prefetch fetches what a message is likely to need, once for each message. Merely selecting a model downloads nothing. */
export function prefetch() {
  if (selected.isPrefetching || !selected.name) return;
  selected.isPrefetching = true;
  setIdleGoal("likely");
}

async function refreshGrid() {
  const asker = selected;
  if (!listed()) return;
  try {
    asker.grid = await asker.get("ui/map");
    asker.gridError = "";
  } catch (error) {
    asker.grid = null;
    asker.gridError = error instanceof TypeError ? "" : plain(error);
  }
  if (selected.grid) map.show(selected.grid);
  draw();
  refreshForecastNow();
}

async function refreshForecast() {
  const asker = selected;
  const { changes } = asker;
  const isWanted = asker.grid && !isReplying && asker.forecastAfter !== changes;
  if (!isWanted) return;
  try {
    asker.forecast = await asker.get("ui/forecast");
    asker.forecastAfter = changes;
  } catch {
    return; // The next round asks again, and the map says what is wrong.
  }
  draw();
}

async function refreshEngine() {
  if (lacksEngine === false) return;
  lacksEngine = await get("ui/engine").catch(() => lacksEngine);
  draw();
}

byId("install").onclick = async () => {
  const button = /** @type {HTMLButtonElement} */ (byId("install"));
  button.disabled = true;
  byId("install-refusal").textContent = await ask("ui/engine", { method: "POST" }).then(() => "", plain);
  button.disabled = false;
  refreshEngineNow();
};

/**
 * setIdleGoal sets how much of the selected model is downloaded in the background, while the link is idle.
 * @param {string} goal
 */
async function setIdleGoal(goal) {
  const asker = selected;
  asker.idleRefusal = "";
  try {
    await ask("ui/idle", { method: "POST", body: new URLSearchParams({ model: asker.name, goal }), signal: asker.requests.signal });
  } catch (error) {
    asker.idleRefusal = plain(error);
  }
  refreshGridNow();
}

byId("remove").onclick = async () => {
  const model = selected.name;
  const refusal = byId("remove-refusal");
  refusal.textContent = "";
  try {
    /** @type {Held[]} */
    const held = await selected.get("ui/versions");
    const what = held.length > 0 ? ` That is ${describeHeld(held)}.` : "";
    if (!confirm(`Delete all that this machine has downloaded of ${model}?${what} Donated copies, imported files and your conversations stay.`)) return;
    const response = await ask("ui/remove", { method: "POST", body: new URLSearchParams({ model }) });
    if ((await response.json()) === 0) throw new Error("No disk was freed. What is here of it is donated, imported, or shared with another model.");
  } catch (error) {
    refusal.textContent = `${model}: ${plain(error)}`;
    refusal.scrollIntoView({ block: "nearest" });
  }
  refreshGridNow();
};

/** draw sets every element that is about a model, so that nothing is left of an earlier one. */
function draw() {
  const model = listed();
  allowPictures(Boolean(model?.facts?.sees));
  const grid = model ? selected.grid : null;
  const isWithdrawn = !model && machine.withdrawn.includes(selected.name);
  const about = [model?.description, model?.license && `Licence: ${model.license}`].filter(Boolean).join(" · ");
  byId("about").textContent = isWithdrawn ? "The operator has withdrawn this model. Only what is on this machine works." : about;
  byId("engine").hidden = !lacksEngine || model?.engine !== "llama";
  byId("map").style.visibility = grid ? "" : "hidden";
  byId("legend").style.visibility = grid ? "" : "hidden";
  // A donor's process starts its chatter only on demand, and until then cannot see the slices that chats have only begun.
  const isRemovable = grid ? grid.fetched || grid.other_versions.length > 0 || machine.isDonor : isWithdrawn;
  byId("remove").hidden = !isRemovable;
  if (model && grid) {
    byId("local").textContent = describeLocal(model, grid);
    byId("caution").textContent = selected.forecastAfter < 0 ? "" : describeForecast(model, grid, selected.forecast);
    drawIdle(model, grid);
  } else {
    byId("local").textContent = model ? selected.gridError || "Fetching this model's list of slices…" : "";
    byId("caution").textContent = "";
    byId("idle").hidden = true;
  }
}

/**
 * @param {Model} model
 * @param {Grid} grid
 */
function describeLocal(model, grid) {
  const share = ((100 * grid.local_bytes) / model.bytes).toFixed(1);
  const others = grid.other_versions.length > 0 ? ` · also ${describeHeld(grid.other_versions)}` : "";
  return `${number(grid.local_slices)} of ${count(model.slices, "slice")} · ${bytes(grid.local_bytes)} of ${bytes(model.bytes)} · ${share}%${others}`;
}

/** @param {Held[]} held */
const describeHeld = (held) => held.map((h) => `${bytes(h.bytes)} of version ${h.version}`).join(" and ");

/**
 * describeForecast says what a first chat will cost, which users must know before they wait for it.
 * @param {Model} model
 * @param {Grid} grid
 * @param {Forecast | null} f
 */
function describeForecast(model, grid, f) {
  if (f?.unsupported) return `This model cannot run here: ${f.unsupported}.`;
  const notes = [];
  if (model.engine === "synth") {
    notes.push("This model is synthetic, for testing: its replies are meaningless words.");
  } else if (!f) {
    notes.push(`A first chat is likely to need ${bytes(grid.first_reply_bytes)} of this model by the end of its reply.`);
  } else if (f.first && !isReplying && grid.local_slices < model.slices) {
    const download = (/** @type {number} */ n) => `${bytes(n)} (about ${duration(n / f.bytes_per_s)})`;
    notes.push(`A first chat is likely to download ${download(f.first_token_bytes)} before its first token,`,
      `and ${download(f.first_reply_bytes)} by the end of its reply. Later chats reuse that.`);
    if (f.speed_assumed) notes.push(`The times assume ${bytes(f.bytes_per_s)}/s.`);
  }
  if (f && f.memory_bytes > 0 && f.least_memory_bytes > f.memory_bytes) {
    notes.push(`It needs ${bytes(f.least_memory_bytes)} of memory, and this machine has ${bytes(f.memory_bytes)}.`);
  }
  if (f?.hopeless) {
    notes.push(`Chatting with it is hopeless on this machine: each token would take about ${duration(1 / f.tokens_per_s)}.`);
  }
  return notes.join(" ");
}

/**
 * @param {Model} model
 * @param {Grid} grid
 */
function drawIdle(model, grid) {
  const { bytesPerS } = machine;
  const leftBytes = model.bytes - grid.local_bytes;
  const timeLeft = bytesPerS > 0 ? ` About ${duration(leftBytes / bytesPerS)} left, at ${bytes(bytesPerS)}/s.` : "";
  const isFetchingAll = grid.idle_goal === "whole" || grid.idle_goal === "fill";
  const doing = {
    "": "",
    likely: "Fetching what your next message is likely to need.",
    fill: `Your chats need most of this model, so the rest is fetched while your connection is idle.${timeLeft}`,
    whole: grid.idle_halted ? `Waiting to fetch the rest: ${plain(grid.idle_halted)}.` : `Fetching the rest while your connection is idle.${timeLeft}`,
  };
  byId("idle").hidden = grid.local_slices === model.slices;
  byId("idle-state").textContent = selected.idleRefusal || doing[grid.idle_goal];
  byId("idle-toggle").textContent = isFetchingAll ? "Stop" : `Fetch the other ${bytes(leftBytes)} in the background`;
  byId("idle-toggle").onclick = () => setIdleGoal(isFetchingAll ? "" : "whole");
}
