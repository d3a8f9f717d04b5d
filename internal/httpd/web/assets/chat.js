// This module runs the chat: the list of conversations, the one that is open, and the reply that is in progress.

import * as conversations from "./conversations.js";
import { render } from "./markdown.js";
import { $, ask, button, copyButton, count, element } from "./page.js";

// events dispatches "change" when the model changes, and when a reply begins or ends.
export const events = new EventTarget();
export const isReplying = () => replying !== null;

// replying is { conversation, turn, controller } while a reply is in progress, and otherwise null.
let replying = null;
// current is the conversation that is open.
let current = null;

const readSettings = () => Object.fromEntries(new FormData($("#settings form")));
const changed = () => events.dispatchEvent(new Event("change"));

// offer sets the models to choose from. A conversation keeps its model, even one that has since been withdrawn.
export function offer(names) {
  current.model ||= names[0] ?? "";
  const choices = [...new Set([...names, current.model])].filter(Boolean);
  if (choices.join() !== [...$("#model").options].map((option) => option.value).join()) {
    $("#model").replaceChildren(...choices.map((name) => new Option(name)));
  }
  $("#model").value = current.model;
  $("#send").disabled = !current.model;
}

function open(conversation) {
  current = conversation.id === replying?.conversation.id ? replying.conversation : conversation;
  sessionStorage.setItem("open", current.id);
  for (const [name, value] of Object.entries(current.settings)) $("#settings form").elements[name].value = value;
  offer([...$("#model").options].map((option) => option.value));
  showConversation();
  changed();
}

const openNew = () => open(conversations.create(current?.model, readSettings()));

function save(conversation) {
  if (conversation.turns.length === 0) return;
  try {
    conversations.save(conversation);
    $("#unsaved").hidden = true;
  } catch {
    $("#unsaved").hidden = false;
  }
}

function remove({ id }) {
  if (!confirm("Delete this conversation?")) return;
  if (id === replying?.conversation.id) {
    // An empty conversation is never saved, so the end of the reply cannot bring it back.
    replying.conversation.turns = [];
    replying.controller.abort();
  }
  conversations.remove(id);
  if (id === current.id) openNew();
  else showList();
}

function showList() {
  $("#conversations").replaceChildren(...conversations.all().map((saved) => {
    const item = element("li");
    const title = button(saved.turns[0].prompt.slice(0, 100), () => open(conversations.load(saved.id)));
    const cross = button("×", () => remove(saved));
    title.ariaCurrent = saved.id === current.id;
    cross.ariaLabel = cross.title = "Delete";
    item.append(title, cross);
    return item;
  }));
}

function showConversation() {
  $("#messages").replaceChildren(...current.turns.map((turn) => showTurn(turn, $("#turn").content.firstElementChild.cloneNode(true))));
  $("#messages").scrollTop = $("#messages").scrollHeight;
  $("#send").textContent = replying ? "Stop" : "Send";
  showList();
}

function showTurn(turn, item) {
  const live = turn === replying?.turn;
  item.ariaBusy = live;
  $(".user", item).textContent = turn.prompt;
  $(".reasoning", item).hidden = !turn.reasoning;
  $(".reasoning summary", item).textContent = live && !turn.content ? "Thinking…" : "Reasoning";
  $(".reasoning div", item).textContent = turn.reasoning;
  $(".assistant", item).replaceChildren(render(turn.content));
  $(".error", item).textContent = turn.error ?? "";

  const notes = turn.tokens ? [count(turn.tokens, "token"), `${turn.tokensPerS.toFixed(1)} tokens/s`] : [];
  if (turn.cutShort && !live) notes.push(turn.tokens ? "reached the limit on tokens" : "stopped");
  const footer = $("footer", item);
  footer.replaceChildren(element("span", notes.join(" · ")));
  if (turn.content && !live) footer.append(copyButton(turn.content));
  if (turn === current.turns.at(-1) && !replying) footer.append(button("Retry", () => converse(current.turns.pop().prompt), "retry"));
  return item;
}

// showLastTurn redraws the last turn in place, and scrolls down with it unless the reader has scrolled up.
function showLastTurn() {
  const list = $("#messages");
  const following = list.scrollHeight - list.scrollTop - list.clientHeight < 40;
  if (list.lastChild) showTurn(current.turns.at(-1), list.lastChild);
  if (following) list.scrollTop = list.scrollHeight;
}

// chunks yields the events of a streamed reply. It throws if the stream has an error, or ends without [DONE].
async function* chunks(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  for (let rest = ""; ; ) {
    const { value, done } = await reader.read();
    if (done) throw new Error("The reply was cut off.");
    const lines = (rest + value).split("\n");
    rest = lines.pop();
    for (const line of lines.filter((l) => l.startsWith("data: "))) {
      if (line === "data: [DONE]") return;
      const chunk = JSON.parse(line.slice("data: ".length));
      if (chunk.error) throw new Error(chunk.error.message);
      yield chunk;
    }
  }
}

function absorb(turn, { choices: [choice], timings }) {
  turn.content += choice?.delta.content ?? "";
  turn.reasoning += choice?.delta.reasoning_content ?? "";
  if (choice?.finish_reason) turn.cutShort = choice.finish_reason === "length";
  if (timings) {
    turn.tokens = timings.predicted_n;
    turn.tokensPerS = timings.predicted_per_second;
  }
}

function converse(prompt) {
  current.turns.push({ prompt, content: "", reasoning: "", cutShort: true, replyId: conversations.newId() });
  follow(current, { method: "PUT", body: JSON.stringify(conversations.request(current)) });
}

// follow streams the reply to a conversation's last turn, from its start. The node keeps computing a reply while the page
// reloads, so request is either a PUT that starts the reply, or a GET that resumes it.
async function follow(conversation, request) {
  const turn = conversation.turns.at(-1);
  const controller = new AbortController();
  const path = `ui/replies/${turn.replyId}`;
  replying = { conversation, turn, controller };
  sessionStorage.setItem("replying", conversation.id);
  delete turn.error;
  save(conversation);
  showConversation();
  changed();
  let frame = 0;
  let mayGoOn = false;
  try {
    const response = await ask(path, { ...request, signal: controller.signal });
    Object.assign(turn, { content: "", reasoning: "", cutShort: true });
    for await (const chunk of chunks(response)) {
      absorb(turn, chunk);
      cancelAnimationFrame(frame);
      if (conversation === current) frame = requestAnimationFrame(showLastTurn);
    }
  } catch (error) {
    if (!controller.signal.aborted) Object.assign(turn, { error: error.message, cutShort: false });
    // A TypeError means that the connection has broken, as it does when the page reloads.
    mayGoOn = error instanceof TypeError;
  }
  if (!mayGoOn) {
    delete turn.replyId;
    // If this fails, the node deletes the reply after two minutes.
    ask(path, { method: "DELETE", keepalive: true }).catch(() => {});
  }
  cancelAnimationFrame(frame);
  replying = null;
  save(conversation);
  $("#send").textContent = "Send";
  showLastTurn();
  showList();
  changed();
}

$("#compose").onsubmit = (event) => {
  event.preventDefault();
  const prompt = $("#prompt").value.trim();
  if (replying) {
    replying.controller.abort();
  } else if (prompt) {
    $("#prompt").value = "";
    converse(prompt);
  }
};

$("#prompt").onkeydown = (event) => {
  if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
  event.preventDefault();
  if (!replying) $("#send").click();
};

$("#new").onclick = () => {
  openNew();
  $("#prompt").focus();
};

$("#model").onchange = () => {
  current.model = $("#model").value;
  save(current);
  changed();
};

$("#settings form").oninput = () => {
  current.settings = readSettings();
  save(current);
};

addEventListener("pagehide", () => replying && save(replying.conversation));

// Another tab has saved a conversation. If it is the one that is open here, this tab must not write over it.
addEventListener("storage", () => {
  const saved = conversations.load(current.id);
  if (saved && saved.savedAt !== current.savedAt) open(saved);
  else showList();
});

const reopened = conversations.load(sessionStorage.getItem("open"));
if (reopened) open(reopened);
else openNew();

const unfinished = conversations.load(sessionStorage.getItem("replying"));
if (unfinished?.turns.at(-1).replyId) follow(unfinished.id === current.id ? current : unfinished, { method: "GET" });
