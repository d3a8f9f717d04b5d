// This module has the boxes in which the user changes messages that have been sent. What is typed there stays until it is sent or
// cancelled, also through a reload.

import { byId, remember } from "./page.js";

/** @type {Map<string, string>} has the text of each open box, by its turn's id. */
const drafts = new Map(JSON.parse(sessionStorage.getItem("edits") ?? "[]"));

const keep = () => remember("edits", JSON.stringify([...drafts]));

/** @param {string} id */
export const isOpen = (id) => drafts.has(id);

/** @param {import("./branches.js").Turn} turn */
export function open({ id, prompt }) {
  drafts.set(id, drafts.get(id) ?? prompt);
  keep();
}

/** @param {string} id */
export function close(id) {
  drafts.delete(id);
  keep();
}

/** @param {string} id */
const boxOf = (id) => [...byId("messages").querySelectorAll("textarea")].find((box) => box.dataset.turn === id);

/** @param {string} id */
export const focus = (id) => boxOf(id)?.focus();

/**
 * form returns the box for a turn, with its buttons.
 * @param {string} id
 * @param {{ send: (text: string) => string, cancel: () => void, isSendKey: (event: KeyboardEvent) => boolean }} on
 *   has a send that returns why the text cannot be sent now, or "".
 */
export function form(id, on) {
  const template = /** @type {HTMLTemplateElement} */ (byId("editor"));
  const form = /** @type {HTMLFormElement} */ (template.content.firstElementChild?.cloneNode(true));
  const box = /** @type {HTMLTextAreaElement} */ (form.elements.namedItem("text"));
  box.dataset.turn = id;
  box.value = drafts.get(id) ?? "";
  box.oninput = () => {
    box.setCustomValidity("");
    drafts.set(id, box.value);
    keep();
  };
  box.onkeydown = (event) => {
    if (event.key === "Escape") on.cancel();
    if (on.isSendKey(event)) form.requestSubmit();
  };
  /** @type {HTMLButtonElement} */ (form.elements.namedItem("cancel")).onclick = on.cancel;
  form.noValidate = true; // An earlier refusal must not keep the form from being sent again.
  form.onsubmit = (event) => {
    event.preventDefault();
    box.setCustomValidity(on.send(box.value));
    box.reportValidity();
  };
  return form;
}

/**
 * keepingCursor calls redraw, and then puts the cursor back in the box that had it. It returns whether there was one.
 * @param {() => void} redraw
 */
export function keepingCursor(redraw) {
  const was = document.activeElement;
  redraw();
  if (!(was instanceof HTMLTextAreaElement)) return false;
  const box = boxOf(was.dataset.turn ?? "");
  box?.focus({ preventScroll: true });
  box?.setSelectionRange(was.selectionStart, was.selectionEnd, was.selectionDirection);
  return Boolean(box);
}
