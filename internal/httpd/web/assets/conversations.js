// This module keeps conversations in this browser's localStorage, and nowhere else. Each has its own key, and saving one
// merges it with what is stored, so that two tabs do not overwrite each other's turns.
//
// A conversation is { id, model, settings, turns, savedAt }, and a turn is
// { id, attempt, prompt, content, reasoning, tokens, tokensPerS, cutShort, error, version, replyId, waiting, earlier }.
// A turn has a replyId until its reply has ended. It is waiting while an earlier reply keeps its own from being asked for.
// Each Retry is a new attempt, which keeps the turn as it was in earlier until it has a whole reply of its own.

const prefix = "conversation ";

export const newId = () => crypto.getRandomValues(new Uint32Array(2)).join("-");

export const create = (model, settings) => ({ id: newId(), model, settings, turns: [] });

export function load(id) {
  const conversation = JSON.parse(localStorage.getItem(prefix + id));
  conversation?.turns.forEach((turn, i) => (turn.id ??= String(i))); // Earlier versions gave turns no ids.
  return conversation;
}

export const remove = (id) => localStorage.removeItem(prefix + id);

// deletedBy returns the id of the conversation that a storage event has deleted, if any.
export const deletedBy = ({ key, newValue }) => (key?.startsWith(prefix) && newValue === null ? key.slice(prefix.length) : undefined);

// lead is positive if a is a later state of a turn than b is, and negative if it is an earlier one.
function lead(a, b) {
  const stage = (turn) => (turn.replyId ? 0 : turn.error ? 1 : 2);
  const length = (turn) => turn.content.length + turn.reasoning.length;
  return (a.attempt ?? 0) - (b.attempt ?? 0) || stage(a) - stage(b) || length(a) - length(b);
}

// merged returns the turns of a conversation and of its stored copy, each in its later state.
function merged(conversation, stored, live) {
  const turns = [...(stored?.turns ?? [])];
  for (const turn of conversation.turns) {
    const i = turns.findIndex(({ id }) => id === turn.id);
    if (i < 0) turns.push(turn);
    else if (turn === live || lead(turn, turns[i]) >= 0) turns[i] = turn;
  }
  return turns;
}

// refresh adds to a conversation what other tabs have saved, apart from the live turn, whose reply this tab is reading.
// It returns whether anything had been saved.
export function refresh(conversation, live) {
  const stored = load(conversation.id);
  const changed = stored !== null && stored.savedAt !== conversation.savedAt;
  if (changed) Object.assign(conversation, stored, { turns: merged(conversation, stored, live) });
  return changed;
}

// save stores a conversation, without undoing what other tabs have saved. It throws if the browser's storage is full.
export function save(conversation, live) {
  const stored = load(conversation.id);
  const savedAt = Math.max(Date.now(), (stored?.savedAt ?? 0) + 1);
  localStorage.setItem(prefix + conversation.id, JSON.stringify({ ...conversation, turns: merged(conversation, stored), savedAt }));
  Object.assign(conversation, { turns: merged(conversation, stored, live), savedAt });
}

// kept returns the reply that stands for a turn: the one from before a Retry, unless that has brought a whole one, or the
// earlier one had failed and the Retry has brought some words.
export const kept = (turn) => (turn.earlier?.error && !isLeftOut(turn) ? turn : (turn.earlier ?? turn));

// isLeftOut returns whether later requests leave a turn out, because its reply failed or never began.
export const isLeftOut = ({ content, reasoning, error }) => Boolean(error) || !(content || reasoning);

// all returns every saved conversation, newest first.
export function all() {
  const ids = Object.keys(localStorage).filter((key) => key.startsWith(prefix)).map((key) => key.slice(prefix.length));
  return ids.map(load).sort((a, b) => b.savedAt - a.savedAt);
}

// request returns the body of the chat completion that asks for the last turn's reply. It leaves out earlier turns that got
// no answer.
export function request({ model, settings, turns }) {
  const { system, reasoning_effort, ...numbers } = settings;
  const messages = system ? [{ role: "system", content: system }] : [];
  let asked = model;
  for (const turn of turns.slice(0, -1).map(kept)) {
    if (isLeftOut(turn)) continue;
    const { prompt, content, version } = turn;
    messages.push({ role: "user", content: prompt }, { role: "assistant", content });
    // NAME~VERSION keeps the conversation on the version of the model that has answered it so far.
    if (version?.version.startsWith(`${model}@`)) asked = version.version.replace("@", "~");
  }
  messages.push({ role: "user", content: turns.at(-1).prompt });
  const given = Object.entries(numbers).filter(([, value]) => value !== "").map(([name, value]) => [name, Number(value)]);
  return { model: asked, messages, reasoning_effort, ...Object.fromEntries(given), stream: true, stream_options: { include_usage: true } };
}
