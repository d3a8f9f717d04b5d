// This module keeps conversations in this browser's localStorage, and nowhere else. Each has its own key, and saving one
// merges it with what is stored, so that two tabs do not overwrite each other's turns.
//
// A conversation is { id, family, branchedAt, model, settings, turns, savedAt }, and a turn is
// { id, attempt, prompt, files, content, reasoning, tokens, tokensPerS, cutShort, error, version, replyId, waiting, earlier }.
// A turn has a replyId until its reply has ended. It is waiting while an earlier reply keeps its own from being asked for.
// Each Retry is a new attempt, which keeps the turn as it was in earlier until it has a whole reply of its own.
//
// A browser that quits gives a page no time to save, so a reply is stored as it comes. It goes under a second key, since
// rewriting the conversation that often would race with other tabs. load adds it to its turn, so save keeps it there too.

import { familyOf, isLeftOut, kept } from "./branches.js";
import { isRoomy, isText, revive, shared, sweep } from "./texts.js";

const prefix = "conversation ";
const unfinishedPrefix = "unfinished ";

export const newId = () => crypto.getRandomValues(new Uint32Array(2)).join("-");

export const create = (model, settings) => ({ id: newId(), model, settings, turns: [] });

// idIn returns the id of the conversation that is stored under a key, if any is.
function idIn(key) {
  const id = key?.startsWith(prefix) ? key.slice(prefix.length) : undefined;
  return id !== undefined && !isText(id) ? id : undefined;
}

const loadUnfinished = (id) => JSON.parse(localStorage.getItem(unfinishedPrefix + id));

export function load(id) {
  const conversation = JSON.parse(localStorage.getItem(prefix + id), revive);
  const unfinished = loadUnfinished(id);
  conversation?.turns.forEach((turn, i, turns) => {
    turn.id ??= String(i); // Earlier versions gave turns no ids.
    if (unfinished && continues(unfinished, turn)) turns[i] = { ...unfinished, prompt: turn.prompt, files: turn.files, earlier: turn.earlier };
  });
  return conversation;
}

export function remove(id) {
  localStorage.removeItem(unfinishedPrefix + id);
  localStorage.removeItem(prefix + id);
  sweep();
}

// isAboutUnfinished returns whether a storage event is only about a reply that is still coming.
export const isAboutUnfinished = ({ key }) => Boolean(key?.startsWith(unfinishedPrefix));

// deletedBy returns the id of the conversation that a storage event has deleted, if any.
export const deletedBy = ({ key, newValue }) => (newValue === null ? idIn(key) : undefined);

// lead is positive if a is a later state of a turn than b is, and negative if it is an earlier one.
function lead(a, b) {
  const stage = (turn) => (turn.replyId ? 0 : turn.error ? 1 : 2);
  const length = (turn) => turn.content.length + turn.reasoning.length;
  return (a.attempt ?? 0) - (b.attempt ?? 0) || stage(a) - stage(b) || length(a) - length(b);
}

// continues returns whether a has more of the same unfinished reply than b has.
const continues = (a, b) => a.replyId === b.replyId && lead(a, b) > 0;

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

// write stores a conversation's text, in the room of its unfinished reply if there is no other.
function write(id, text) {
  try {
    localStorage.setItem(prefix + id, text);
  } catch (full) {
    const unfinished = localStorage.getItem(unfinishedPrefix + id);
    if (unfinished === null) throw full;
    localStorage.removeItem(unfinishedPrefix + id);
    try {
      localStorage.setItem(prefix + id, text);
    } catch {
      localStorage.setItem(unfinishedPrefix + id, unfinished);
      throw full;
    }
  }
}

// serialised returns a conversation's text, in which its files, and the turns that it may have from another branch, are shared.
function serialised(conversation, mayAdd) {
  const share = (text) => shared(text, familyOf(conversation), mayAdd);
  const turns = conversation.turns.map((turn, i, { length }) => {
    const files = turn.files?.map((file) => ({ ...file, text: share(file.text), picture: share(file.picture) }));
    const mayBeCopy = conversation.family && i < length - 1 && !turn.replyId;
    const texts = (mayBeCopy ? ["prompt", "content", "reasoning"] : []).map((name) => [name, share(turn[name])]);
    return { ...turn, files, ...Object.fromEntries(texts) };
  });
  return JSON.stringify({ ...conversation, turns });
}

// save stores a conversation, without undoing what other tabs have saved. It throws if the browser's storage is full.
export function save(conversation, live) {
  const stored = load(conversation.id);
  const savedAt = Math.max(Date.now(), (stored?.savedAt ?? 0) + 1);
  const next = { ...conversation, turns: merged(conversation, stored), savedAt };
  try {
    write(conversation.id, serialised(next, !isRoomy(JSON.stringify(next).length)));
  } catch {
    // Moving a text to a key of its own takes twice its room for a moment, so it may fit where it is.
    sweep();
    write(conversation.id, serialised(next, false));
  }
  Object.assign(conversation, { turns: merged(conversation, stored, live), savedAt });
  // The second key goes last, so that its words stay if the storage is full or the browser quits in between.
  const mayStillGrow = loadUnfinished(conversation.id)?.replyId === conversation.turns.at(-1).replyId;
  if (!mayStillGrow) localStorage.removeItem(unfinishedPrefix + conversation.id);
}

// saveUnfinished stores the reply that a turn of a stored conversation has so far, if there is room. It only ever adds words,
// since a reply that is resumed comes again from its start.
export function saveUnfinished(id, { prompt, files, earlier, ...reply }) {
  const stored = loadUnfinished(id);
  const addsWords = !stored || continues(reply, stored);
  if (!addsWords || localStorage.getItem(prefix + id) === null) return;
  try {
    localStorage.setItem(unfinishedPrefix + id, JSON.stringify(reply));
  } catch {
    // The storage is full, which save reports when the reply ends.
  }
}

// all returns every saved conversation, newest first.
export function all() {
  const ids = Object.keys(localStorage).map(idIn).filter((id) => id !== undefined);
  return ids.map(load).sort((a, b) => b.savedAt - a.savedAt);
}

// message returns what the model gets of the user's part of a turn. Each file is fenced by more backquotes than it has in a row.
function message({ prompt, files = [] }) {
  const fenced = files.filter(({ picture }) => !picture).map(({ name, text }) => {
    const fence = "`".repeat((text.match(/`{3,}/g) ?? []).reduce((longest, run) => Math.max(longest, run.length + 1), 3));
    return `File: ${name}\n${fence}\n${text.replace(/\r?\n$/, "")}\n${fence}`;
  });
  const text = [...fenced, prompt].filter(Boolean).join("\n\n");
  const pictures = files.filter(({ picture }) => picture).map(({ picture }) => ({ type: "image_url", image_url: { url: picture } }));
  return pictures.length > 0 ? [...pictures, { type: "text", text }] : text;
}

// request returns the body of the chat completion that asks for the last turn's reply. It leaves out earlier turns that got
// no answer.
export function request({ model, settings, turns }) {
  const { system, reasoning_effort, ...numbers } = settings;
  const messages = system ? [{ role: "system", content: system }] : [];
  let asked = model;
  for (const turn of turns.slice(0, -1)) {
    if (isLeftOut(kept(turn))) continue;
    const { content, version } = kept(turn);
    messages.push({ role: "user", content: message(turn) }, { role: "assistant", content });
    // NAME~VERSION keeps the conversation on the version of the model that has answered it so far.
    if (version?.version.startsWith(`${model}@`)) asked = version.version.replace("@", "~");
  }
  messages.push({ role: "user", content: message(turns.at(-1)) });
  const given = Object.entries(numbers).filter(([, value]) => value !== "").map(([name, value]) => [name, Number(value)]);
  return { model: asked, messages, reasoning_effort, ...Object.fromEntries(given), stream: true, stream_options: { include_usage: true } };
}
