// This module has the rules for branches. Conversations that descend from the same one are a family, which the list shows as one
// entry. A family is a tree of turns, and each of its conversations is one path from the root. Edit, Retry and Import add paths, and
// overwrite no reply.

/** @typedef {{ name: string, text: string, picture?: string }} Attachment has no text if it has a picture, which is a data: URL. */
/**
 * @typedef {object} Turn is described in conversations.js.
 * @property {string} id
 * @property {number} [attempt]
 * @property {string} prompt
 * @property {string} content
 * @property {string} reasoning
 * @property {Attachment[]} [files]
 * @property {boolean} [cutShort]
 * @property {string} [error]
 * @property {string} [replyId]
 * @property {Turn} [earlier]
 */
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
 * isLeftOut returns whether later requests leave a turn out, because its reply failed or never began.
 * @param {Turn} turn
 */
export const isLeftOut = ({ content, reasoning, error }) => Boolean(error) || !(content || reasoning);

/**
 * kept returns the reply that stands for a turn: the one from before a Retry, unless that has brought a whole one, or the
 * earlier one had failed and the Retry has brought some words.
 * @param {Turn} turn
 */
export const kept = (turn) => (turn.earlier?.error && !isLeftOut(turn) ? turn : (turn.earlier ?? turn));

/**
 * settled returns a turn with only the reply that stands for it, for another conversation.
 * @param {Turn} turn
 * @returns {Turn}
 */
export const settled = (turn) => ({ ...kept(turn), id: turn.id, files: turn.files, replyId: undefined, earlier: undefined });

/** @param {Turn} turn */
const attemptOf = (turn) => kept(turn).attempt ?? 0;

/**
 * nodeOf names a turn and its reply. That is in only one place of a family, so it stands for all the turns before it too.
 * @param {Turn | undefined} turn
 */
export const nodeOf = (turn) => turn && `${turn.id} ${attemptOf(turn)}`;

/**
 * @param {Conversation[]} family
 * @param {Turn} turn
 */
const attemptsAt = (family, { id }) => family.flatMap(({ turns }) => turns.filter((turn) => turn.id === id));

/**
 * nextAttempt returns a number that no reply to a turn has in a family.
 * @param {Conversation[]} family
 * @param {Turn} turn
 */
export const nextAttempt = (family, turn) => 1 + Math.max(-1, ...attemptsAt(family, turn).map(({ attempt }) => attempt ?? 0));

/**
 * alternatives returns a conversation for each turn that has been tried at one place of the current conversation, oldest first.
 * @param {Conversation} current
 * @param {Conversation[]} family has the other conversations of its family, the most recently saved first.
 * @param {number} at
 */
export function alternatives(current, family, at) {
  const sharing = [current, ...family].filter(({ turns }) => turns[at] && nodeOf(turns[at - 1]) === nodeOf(current.turns[at - 1]));
  // The order must be the same whichever of them is open.
  const byAge = [...sharing].sort((a, b) => {
    const [x, y] = [a.turns[at], b.turns[at]];
    return (a.branchedAt ?? 0) - (b.branchedAt ?? 0) || x.id.localeCompare(y.id) || attemptOf(x) - attemptOf(y);
  });
  const nodes = new Set(byAge.map(({ turns }) => nodeOf(turns[at])));
  return [...nodes].map((node) => /** @type {Conversation} */ (sharing.find(({ turns }) => nodeOf(turns[at]) === node)));
}

/**
 * @param {Turn} a
 * @param {Turn} b
 */
const haveSameWords = (a, b) => a.content === b.content && a.reasoning === b.reasoning;

/**
 * covers returns whether a path has all of another. The last reply of the other may be one that was saved before its end.
 * @param {Turn[]} path
 * @param {Turn[]} other
 */
function covers(path, other) {
  return other.every((turn, i) => {
    if (path[i]?.id !== turn.id) return false;
    const [whole, part] = [kept(path[i]), kept(turn)];
    const mayGoOn = i === other.length - 1 && (part.cutShort || isLeftOut(part));
    return haveSameWords(whole, part) || (mayGoOn && whole.content.startsWith(part.content) && whole.reasoning.startsWith(part.reasoning));
  });
}

/**
 * joined returns what to save so that a family has an imported conversation too, or null if it has all of that already.
 * A conversation that the imported one only continues keeps its settings. One that has gone another way stays as it is.
 * @param {Conversation} imported
 * @param {Conversation[]} family has the conversations of its family that are here.
 * @param {string} spareId
 * @returns {Conversation | null}
 */
export function joined(imported, family, spareId) {
  if (family.some(({ turns }) => covers(turns, imported.turns))) return null;
  // Two browsers may have given the same number to different replies.
  const turns = imported.turns.map(settled).map((turn) => {
    const twin = attemptsAt(family, turn).find((other) => haveSameWords(kept(other), turn));
    return { ...turn, attempt: twin ? attemptOf(twin) : Math.max(attemptOf(turn), nextAttempt(family, turn)) };
  });
  const continued = family.find((here) => covers(turns, here.turns) && !here.turns.some(({ replyId }) => replyId));
  if (continued) return { ...continued, turns };
  if (!family.some(({ id }) => id === imported.id)) return { ...imported, turns };
  return { ...imported, id: spareId, family: familyOf(imported), branchedAt: Date.now(), turns };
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
  const shown = turns.map(settled).flatMap(({ prompt, content, files = [] }) => [prompt, content, ...files.flatMap(({ name, text }) => [name, text])]);
  const text = fold(shown.join("\n"));
  return words.every((word) => text.includes(word));
}
