// This module has what the volunteer's page and the tracker's share: requests to the node, and the formatting of numbers.
// @ts-nocheck

export const $ = (selector, root = document) => root.querySelector(selector);

/** @type {(id: string) => HTMLElement} */
export const byId = (id) => document.getElementById(id);

// plain returns a message or an error from the node, without the backquotes that mark commands in a terminal.
export const plain = (message) => (message.message ?? message).replaceAll("`", "");

// remember keeps a text until the tab is closed, unless it is too long for the browser's storage.
export function remember(key, text) {
  try {
    sessionStorage.setItem(key, text);
  } catch {
    sessionStorage.removeItem(key);
  }
}

export function element(tag, text = "", className = "") {
  return Object.assign(document.createElement(tag), { textContent: text, className });
}

export function row(...cells) {
  const tr = element("tr");
  tr.append(...cells.map((text) => element("td", text)));
  return tr;
}

export const button = (text, onclick, className = "") => Object.assign(element("button", text, `quiet ${className}`), { onclick });

export function copyButton(text) {
  return button("Copy", async ({ target }) => {
    if (navigator.clipboard) {
      await navigator.clipboard.writeText(text);
    } else { // Browsers withhold the clipboard API from a page that is served from another machine without TLS.
      document.addEventListener("copy", (event) => {
        event.clipboardData.setData("text/plain", text);
        event.preventDefault();
      }, { once: true });
      document.execCommand("copy");
    }
    target.textContent = "Copied";
    setTimeout(() => (target.textContent = "Copy"), 2000);
  }, "copy");
}

// The theme is the system's until the reader chooses one. The document gets a "theme" event when it changes.
const systemIsDark = matchMedia("(prefers-color-scheme: dark)");
const theme = () => localStorage.getItem("theme") ?? (systemIsDark.matches ? "dark" : "light");

function showTheme() {
  document.documentElement.style.colorScheme = theme();
  document.dispatchEvent(new Event("theme"));
}

showTheme();
systemIsDark.onchange = showTheme;
$("#theme").onclick = () => {
  localStorage.setItem("theme", theme() === "dark" ? "light" : "dark");
  showTheme();
};

// ask is like fetch, but throws an Error with the node's message and status if the response is not a success.
export async function ask(path, options) {
  // The URL is built from location.origin, which omits any password in the page's address. Fetch rejects a URL that
  // has one.
  const response = await fetch(new URL(path, location.origin + location.pathname), options);
  if (response.ok) return response;
  const body = await response.text();
  const isJSON = response.headers.get("Content-Type") === "application/json";
  throw Object.assign(new Error(isJSON ? JSON.parse(body).error.message : body), { status: response.status, isJSON });
}

export const get = async (path, options = {}) => (await ask(path, options)).json();

// poll calls refresh repeatedly, except while the page is hidden, and waits restMs() between calls. It returns a function
// that has the next call made at once, or as soon as the current one has ended.
export function poll(refresh, restMs) {
  let wake = () => {};
  document.addEventListener("visibilitychange", () => wake());
  (async () => {
    for (;;) {
      const woken = new Promise((resolve) => (wake = resolve));
      try {
        if (!document.hidden) await refresh();
      } catch (error) {
        const absence = { TypeError: document.body.dataset.absence ?? "Kestrel is not running", TimeoutError: "Kestrel does not answer" }[error.name];
        showLink(absence ?? error.message, false);
        document.body.classList.toggle("stale", Boolean(absence));
      }
      await Promise.race([woken, new Promise((resolve) => setTimeout(resolve, restMs()))]);
    }
  })();
  return () => wake();
}

export function showLink(text, healthy) {
  document.body.classList.remove("stale");
  $("#link").textContent = text;
  $("#link").classList.toggle("trouble", !healthy);
}

export function showFigure(id, value, detail) {
  $(`#${id}`).replaceChildren(value, element("small", detail));
}

export const number = (n) => n.toLocaleString("en");

export const count = (n, one, many = `${one}s`) => `${number(n)} ${n === 1 ? one : many}`;

export function bytes(n) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  while (n >= 999.5 && units.length > 1) {
    n /= 1000;
    units.shift();
  }
  return `${n.toFixed(n < 99.95 && units[0] !== "B" ? 1 : 0)} ${units[0]}`;
}

export function duration(seconds) {
  if (seconds < 90) return `${Math.ceil(seconds)} s`;
  if (seconds < 90 * 60) return `${Math.round(seconds / 60)} min`;
  return `${(seconds / 3600).toFixed(1)} h`;
}
