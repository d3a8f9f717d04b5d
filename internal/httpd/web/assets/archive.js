// This module writes conversations to a file, and reads them back. A file may come from anywhere, so only known fields of the
// right types are taken from it.

import { isText, reviver } from "./texts.js";

/** @typedef {import("./branches.js").Conversation} Conversation */

const format = "kestrel-conversations-1";
const settingNames = ["system", "temperature", "top_p", "max_tokens", "reasoning_effort"];

/**
 * download has the browser save conversations in a file.
 * @param {Conversation[]} conversations
 */
export function download(conversations) {
  const href = URL.createObjectURL(new Blob([JSON.stringify({ format, conversations }, null, 1)], { type: "application/json" }));
  Object.assign(document.createElement("a"), { href, download: `kestrel-chats-${new Date().toISOString().slice(0, 10)}.json` }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/**
 * parse returns the conversations in a file's text, oldest first. It throws unless all of them are sound.
 * @param {string} text
 * @returns {Conversation[]}
 */
export function parse(text) {
  try {
    // A tab of an earlier release exports the records as they are stored, with those of shared texts.
    const texts = new Map(JSON.parse(text).conversations.map((/** @type {any} */ record) => [record.id, record.text]));
    const file = JSON.parse(text, reviver((id) => texts.get(id) ?? {}));
    if (file.format === format) return file.conversations.filter((/** @type {any} */ { id }) => !isText(id)).map(conversationOf).reverse();
  } catch {
    // The message below covers every way in which a file can be wrong.
  }
  throw new Error("That is not a file that Export has written, or it is damaged. Nothing was imported.");
}

/**
 * pick returns some of an object's fields. It throws if one has the wrong type, or is missing without a "?" after its type.
 * @param {any} from
 * @param {Record<string, string>} types
 * @returns {any}
 */
function pick(from, types) {
  return Object.fromEntries(Object.entries(types).flatMap(([name, type]) => {
    if (type.endsWith("?") && (from[name] ?? null) === null) return [];
    if (typeof from[name] !== type.replace("?", "")) throw new TypeError(name);
    return [[name, from[name]]];
  }));
}

/** @param {any} from */
function conversationOf(from) {
  if (from.turns.length === 0) throw new TypeError("turns");
  return {
    ...pick(from, { id: "string", family: "string?", branchedAt: "number?", model: "string" }),
    settings: Object.fromEntries(settingNames.map((name) => [name, pick(from.settings, { [name]: "string?" })[name] ?? ""])),
    turns: from.turns.map((/** @type {any} */ turn) => ({ ...turnOf(turn), earlier: turn.earlier ? turnOf(turn.earlier) : undefined })),
  };
}

/** @param {any} from */
function turnOf(from) {
  return {
    ...pick(from, { id: "string", attempt: "number?", prompt: "string", content: "string", reasoning: "string", cutShort: "boolean?", error: "string?" }),
    ...(from.tokens ? pick(from, { tokens: "number", tokensPerS: "number" }) : {}),
    version: from.version ? pick(from.version, { version: "string", retired: "string?", confirmed: "boolean?" }) : undefined,
    files: from.files?.map((/** @type {any} */ file) => pick(file, { name: "string", text: "string", picture: "string?" })),
  };
}
