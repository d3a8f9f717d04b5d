// This module keeps conversations in this browser's localStorage, and nowhere else. Each has its own key, so that two tabs
// do not overwrite each other's changes.
//
// A conversation is { id, model, settings, turns, savedAt }, and a turn is
// { prompt, content, reasoning, tokens, tokensPerS, cutShort, error, replyId }. A turn has a replyId until its reply has ended.

const prefix = "conversation ";

export const newId = () => crypto.getRandomValues(new Uint32Array(2)).join("-");

export const create = (model, settings) => ({ id: newId(), model, settings, turns: [] });

export const load = (id) => JSON.parse(localStorage.getItem(prefix + id));

export const remove = (id) => localStorage.removeItem(prefix + id);

// save stores a conversation. It throws if the browser's storage is full.
export function save(conversation) {
  conversation.savedAt = Date.now();
  localStorage.setItem(prefix + conversation.id, JSON.stringify(conversation));
}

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
  for (const { prompt, content, error } of turns.slice(0, -1)) {
    if (content && !error) messages.push({ role: "user", content: prompt }, { role: "assistant", content });
  }
  messages.push({ role: "user", content: turns.at(-1).prompt });
  const given = Object.entries(numbers).filter(([, value]) => value !== "").map(([name, value]) => [name, Number(value)]);
  return { model, messages, reasoning_effort, ...Object.fromEntries(given), stream: true, stream_options: { include_usage: true } };
}
