// This module has the rules for branches. To edit a message, or to ask again for a reply that is not the last, begins a new
// conversation that has the turns before it. Nothing is overwritten, so no tab can undo what another has saved. Conversations that
// descend from the same one are a family, which the list shows as one entry.

/** @typedef {{ name: string, text: string, picture?: string }} Attachment has no text if it has a picture, which is a data: URL. */
/** @typedef {{ id: string, prompt: string, content: string, reasoning: string, files?: Attachment[] }} Turn */
/**
 * @typedef {object} Conversation
 * @property {string} id
 * @property {string} [family] is the id of the conversation from which this one descends.
 * @property {number} [branchedAt] is the time at which it did.
 * @property {number} [savedAt]
 * @property {string} model
 * @property {Record<string, string>} settings
 * @property {Turn[]} turns
 */

/** @param {Conversation} conversation */
export const familyOf = ({ id, family }) => family ?? id;

/**
 * alternatives returns a conversation for each turn that has been tried at one place of the current conversation, oldest first.
 * @param {Conversation} current
 * @param {Conversation[]} family has the other conversations of its family, the most recently saved first.
 * @param {number} at
 */
export function alternatives(current, family, at) {
  // A turn's id is in only one place of a family, so it stands for all the turns before it too.
  const sharing = [current, ...family].filter(({ turns }) => turns[at] && turns[at - 1]?.id === current.turns[at - 1]?.id);
  const byAge = [...sharing].sort((a, b) => (a.branchedAt ?? 0) - (b.branchedAt ?? 0));
  const ids = new Set(byAge.map(({ turns }) => turns[at].id));
  return [...ids].map((id) => /** @type {Conversation} */ (sharing.find(({ turns }) => turns[at].id === id)));
}

/**
 * listed returns one conversation of each family that has all of the words, in the order given.
 * @param {Conversation[]} all
 * @param {string} words
 */
export function listed(all, words) {
  const wanted = fold(words).split(/\s+/).filter(Boolean);
  /** @type {Map<string, Conversation>} */
  const byFamily = new Map();
  for (const conversation of all) {
    if (!byFamily.has(familyOf(conversation)) && hasWords(conversation, wanted)) byFamily.set(familyOf(conversation), conversation);
  }
  return [...byFamily.values()];
}

/**
 * fold makes a search ignore case and accents.
 * @param {string} text
 */
const fold = (text) => text.normalize("NFKD").replace(/[\u0300-\u036f]/g, "").toLowerCase();

/**
 * @param {Conversation} conversation
 * @param {string[]} words
 */
function hasWords({ turns }, words) {
  if (words.length === 0) return true;
  const text = fold(turns.flatMap(({ prompt, content, files = [] }) => [prompt, content, ...files.flatMap(Object.values)]).join("\n"));
  return words.every((word) => text.includes(word));
}
