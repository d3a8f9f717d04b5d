// This module keeps the text files and the pictures that are attached to the message being written.

import { button, byId, bytes, element, plain, remember } from "./page.js";

/** @typedef {import("./branches.js").Attachment} Attachment */

// maxBytes limits one message's files together. It is more than most models' contexts hold, and a browser stores little more.
const maxBytes = 2_000_000;

// maxPixels is the longest side of a picture. Models see no finer, and the whole conversation is sent with each message.
const maxPixels = 1280;

/** @type {Attachment[]} */
let attached = JSON.parse(sessionStorage.getItem("files") ?? "[]");
let reading = 0;
let modelSees = false;

/** @param {boolean} sees is whether the selected model takes pictures. */
export function allowPictures(sees) {
  modelSees = sees;
}

/** isReading returns whether a file is still being read, which a message that was sent now would lack. */
export const isReading = () => reading > 0;
export const peek = () => attached;
export const isEmpty = () => attached.length === 0;

/** take returns the files, or undefined if there are none, and begins a new message. */
export function take() {
  const files = isEmpty() ? undefined : attached;
  show([]);
  return files;
}

/**
 * chip returns an element that names a file, and opens to show its text, or else that shows a picture.
 * @param {Attachment} file
 */
export function chip({ name, text, picture }) {
  if (picture) return Object.assign(element("img", "", "file"), { src: picture.startsWith("data:") ? picture : "", alt: name });
  const details = element("details", "", "file");
  details.append(element("summary", name));
  details.addEventListener("toggle", () => details.append(element("pre", text)), { once: true });
  return details;
}

/** @param {Attachment[]} files */
function show(files) {
  attached = files;
  remember("files", JSON.stringify(files));
  byId("attached").replaceChildren(...files.map((file) => {
    const item = element("li", file.name);
    item.append(Object.assign(button("×", () => show(attached.filter((other) => other !== file))), { ariaLabel: `Remove ${file.name}` }));
    return item;
  }));
}

/**
 * decode returns a file's text. Windows may save text in UTF-16, with a mark at its start.
 * @param {Uint8Array} data
 */
function decode(data) {
  const marked = { "255,254": "utf-16le", "254,255": "utf-16be" }[data.slice(0, 2).join()];
  let text;
  try {
    text = new TextDecoder(marked ?? "utf-8", { fatal: true }).decode(data);
  } catch {
    throw new Error("It is not text in UTF-8 or UTF-16. Only such files and pictures can be attached.");
  }
  if (text.startsWith("%PDF-")) throw new Error("Only text files and pictures can be attached, and no PDFs.");
  if (text.includes("\0")) throw new Error("It is not text, or it is UTF-16 with no mark at its start. Save it as UTF-8.");
  return text;
}

/**
 * shrunk returns a picture as a JPEG in a data: URL. That also drops what a camera has noted in the file, such as the place.
 * @param {File} file
 */
async function shrunk(file) {
  if (!modelSees) throw new Error("This model cannot see pictures.");
  const picture = await createImageBitmap(file).catch(() => Promise.reject(new Error("This browser cannot read the picture.")));
  const scale = Math.min(1, maxPixels / Math.max(picture.width, picture.height));
  const [width, height] = [picture.width, picture.height].map((pixels) => Math.ceil(pixels * scale));
  const canvas = Object.assign(document.createElement("canvas"), { width, height });
  const pen = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  pen.fillStyle = "white"; // A JPEG has no transparency.
  pen.fillRect(0, 0, width, height);
  pen.drawImage(picture, 0, 0, width, height);
  return canvas.toDataURL("image/jpeg", 0.9);
}

/** @param {File[]} files */
async function attach(files) {
  const refusals = [];
  reading++;
  for (const file of files) {
    try {
      const isPicture = file.type.startsWith("image/") && file.type !== "image/svg+xml";
      const picture = isPicture ? await shrunk(file) : undefined;
      const total = attached.reduce((sum, other) => sum + (other.picture ?? other.text).length, picture?.length ?? file.size);
      if (total > maxBytes) throw new Error(`A message's files may have ${bytes(maxBytes)} together.`);
      const text = picture ? "" : decode(new Uint8Array(await file.arrayBuffer()));
      show([...attached, { name: file.name, text, picture }]);
    } catch (error) {
      refusals.push(`${file.name} is not attached. ${plain(error)}`);
    }
  }
  reading--;
  byId("attach-refusal").textContent = refusals.join(" ");
}

const picker = /** @type {HTMLInputElement} */ (byId("attach-files"));
byId("attach").onclick = () => picker.click();
picker.onchange = () => {
  attach(Array.from(picker.files ?? []));
  picker.value = "";
};

/**
 * @param {Event} event
 * @param {DataTransfer | null} data
 */
function attachFrom(event, data) {
  // A spreadsheet copies its cells as text, and as a picture too.
  if (!data?.files.length || (event.type === "paste" && data.types.includes("text/plain"))) return;
  event.preventDefault();
  attach(Array.from(data.files));
}

byId("chat").addEventListener("dragover", (event) => event.dataTransfer?.types.includes("Files") && event.preventDefault());
byId("chat").ondrop = (event) => attachFrom(event, event.dataTransfer);
byId("prompt").onpaste = (event) => attachFrom(event, event.clipboardData);
byId("compose").addEventListener("submit", () => (byId("attach-refusal").textContent = ""));
show(attached);
