// This module stores each long text once, however many branches have it. A stored conversation has { stored: KEY } in its place.

const prefix = "text ";
// minLength is the length from which a text is worth a key of its own.
const minLength = 1000;

/**
 * keyFor returns the key that has a text, or else the free one that it would get.
 * @param {string} text
 */
function keyFor(text) {
  let hash = 0;
  for (let i = 0; i < text.length; i++) hash = (Math.imul(hash, 31) + text.charCodeAt(i)) >>> 0;
  for (; ; hash++) {
    const key = `${prefix}${text.length}-${hash}`;
    if ((localStorage.getItem(key) ?? text) === text) return key;
  }
}

/**
 * shared returns what to store in a text's place. It throws if the browser's storage is full.
 * @param {string | undefined} text
 * @param {boolean} mayAdd is whether a text that has no key yet gets one.
 */
export function shared(text, mayAdd) {
  if (!text || text.length < minLength) return text;
  const key = keyFor(text);
  if (localStorage.getItem(key) === null) {
    if (!mayAdd) return text;
    localStorage.setItem(key, text);
  }
  return { stored: key };
}

/**
 * revive is the reviver for JSON.parse that puts each text back in its place.
 * @param {string} _
 * @param {any} value
 */
export const revive = (_, value) => (value?.stored?.startsWith(prefix) ? (localStorage.getItem(value.stored) ?? "") : value);

/** sweep deletes the texts to which nothing refers. */
export function sweep() {
  const keys = Object.keys(localStorage);
  const users = keys.filter((key) => !key.startsWith(prefix)).map((key) => localStorage.getItem(key) ?? "");
  for (const key of keys) {
    if (key.startsWith(prefix) && !users.some((user) => user.includes(`{"stored":"${key}"}`))) localStorage.removeItem(key);
  }
}
