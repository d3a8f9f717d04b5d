// This module stores each long text of a family once, however many branches have it. A stored conversation has { stored: ID } in its place.
//
// A tab that has stayed open since an earlier release cannot follow those, so texts stay in place while there is much room. And each
// text's record passes for a branch of its family, so that such a tab exports it, and deletes it, with the rest.

const keyPrefix = "conversation ";
const idPrefix = "text ";
// minLength is the length from which a text is worth a record of its own.
const minLength = 1000;
// roomyLength is how many characters may be stored before texts are shared. Browsers allow five times as many.
const roomyLength = 1e6;

/**
 * isText returns whether a record is that of a text, and no conversation.
 * @param {string} id
 */
export const isText = (id) => id.startsWith(idPrefix);

/** @type {(id: string) => string | undefined} */
const storedText = (id) => JSON.parse(localStorage.getItem(keyPrefix + id) ?? "{}").text;

/**
 * isRoomy returns whether so many more characters can be stored without sharing.
 * @param {number} length
 */
export const isRoomy = (length) => Object.values(localStorage).reduce((sum, value) => sum + value.length, length) <= roomyLength;

/**
 * referenceTo returns what stands for a record's text. Without toString, an earlier release's tab fails where it would send
 * "[object Object]" to the model.
 * @param {string} id
 */
const referenceTo = (id) => ({ stored: id, toString: null });

/**
 * shared returns what to store in a text's place. It throws if the browser's storage is full.
 * @param {string | undefined} text
 * @param {string} family
 * @param {boolean} mayAdd is whether a text that has no record yet gets one.
 */
export function shared(text, family, mayAdd) {
  if (!text || text.length < minLength) return text;
  const stem = `${idPrefix}of ${JSON.stringify(family)} ${text.length} `;
  const candidates = Object.keys(localStorage).filter((key) => key.startsWith(keyPrefix + stem)).map((key) => key.slice(keyPrefix.length));
  const found = candidates.find((id) => storedText(id) === text);
  if (found) return referenceTo(found);
  if (!mayAdd) return text;
  // No id is used twice, since an earlier release's tab deletes a record again when it hears, however late, that it has been deleted.
  const id = stem + crypto.getRandomValues(new Uint32Array(2)).join("-");
  // The reference keeps such a tab from chatting on in this record.
  const turns = [{ id, prompt: "", content: "Kestrel has been upgraded, so reload this page.", reasoning: "", files: [{ name: "text", text: referenceTo(id) }] }];
  localStorage.setItem(keyPrefix + id, JSON.stringify({ id, family, branchedAt: Date.now(), savedAt: 0, model: "", settings: {}, turns, text }));
  return referenceTo(id);
}

/**
 * reviver returns a reviver for JSON.parse that puts each text back in its place.
 * @param {(id: string) => unknown} lookUp returns the text of a record.
 * @returns {(key: string, value: any) => any}
 */
export const reviver = (lookUp) => (_, value) => (typeof value?.stored === "string" ? lookUp(value.stored) : value);

/** revive is the reviver for what is in the browser's storage. */
export const revive = reviver((id) => storedText(id) ?? "");

/** sweep deletes the texts to which nothing refers. */
export function sweep() {
  const keys = Object.keys(localStorage);
  const texts = keys.filter((key) => key.startsWith(keyPrefix + idPrefix));
  const users = keys.filter((key) => !texts.includes(key)).map((key) => localStorage.getItem(key) ?? "");
  for (const key of texts) {
    const reference = `{"stored":${JSON.stringify(key.slice(keyPrefix.length))}`;
    if (!users.some((user) => user.includes(reference))) localStorage.removeItem(key);
  }
}
