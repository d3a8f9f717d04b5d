// This module runs the chat: the list of conversations, the one that is open, and the reply that is in progress.

import * as archive from "./archive.js";
import * as attachments from "./attachments.js";
import { alternatives, familyOf, isLeftOut, joined, kept, listed, nextAttempt, nodeOf, settled } from "./branches.js";
import * as conversations from "./conversations.js";
import * as editors from "./editors.js";
import { render } from "./markdown.js";
import { $, ask, button, bytes, copyButton, count, element, plain, remember } from "./page.js";

// events dispatches "change" when the model changes, and when a reply begins or ends.
export const events = new EventTarget();
export const isReplying = () => replying !== null;
// isAwaitingReply returns whether the conversation that is open is waiting for a reply, whichever tab asked for it.
export const isAwaitingReply = () => current.turns.some(isUnderWay);

// promptBytes returns about how long the next request would be.
export function promptBytes() {
  const turns = [...current.turns, { prompt: $("#prompt").value, files: attachments.peek(), content: "" }];
  const texts = turns.flatMap(({ prompt, content, files = [] }) => [prompt, content, ...files.map(({ text }) => text)]);
  return texts.reduce((sum, text) => sum + text.length, current.settings.system?.length ?? 0);
}

// replying is { conversation, turn, controller } while a reply is in progress, and otherwise null.
let replying = null;
// current is the conversation that is open.
let current = null;
// offered has the names of the models to choose from.
let offered = { published: [], withdrawn: [] };
// labels has what the list says of a model beside its name, by that name.
let labels = new Map();
// family has the other branches of the open conversation.
let family = [];
// unsaved has the conversations that did not fit in the browser's storage, by their ids.
const unsaved = new Map();
// collecting has a promise for each reply that is being read in the background, by the reply's id.
const collecting = new Map();
// lost has the ids of the replies that the node has turned out not to have.
const lost = new Set();

const readSettings = () => Object.fromEntries(new FormData($("#settings form")));
const isReplyingHere = () => replying?.conversation.id === current.id;
// inMemory returns the conversations of which this tab has a copy that it may yet save.
const inMemory = () => [current, replying?.conversation, ...unsaved.values()].filter(Boolean);

function changed() {
  rememberChoices();
  events.dispatchEvent(new Event("change"));
}

// rememberChoices keeps the model and the settings with the draft, for a reload of a conversation that has not been saved.
function rememberChoices() {
  remember("model", current.model ?? "");
  remember("settings", JSON.stringify(current.settings));
}

// offer sets the models to choose from: those that are published, and the withdrawn ones that are still on this machine.
// A model's quantisations stand together, with the one that fits this machine best first.
export function offer(models, bestFits, withdrawn) {
  const families = Map.groupBy(models, ({ name }) => name.split(":")[0]);
  const fitsBest = ({ name }) => bestFits.includes(name);
  const published = [...families.values()].flatMap((members) => members.toSorted((a, b) => fitsBest(b) - fitsBest(a)).map(({ name }) => name));
  const quantisations = [...families.values()].filter((members) => members.some(fitsBest)).flat();
  labels = new Map(quantisations.map((m) => [m.name, ` · ${bytes(m.bytes)}${fitsBest(m) ? " · best fit" : ""}`]));
  offered = { published, withdrawn };
  if (showModel()) changed();
}

// showModel selects the open conversation's model, even one that has since been withdrawn. It returns whether another was selected.
function showModel() {
  const before = $("#model").value;
  const names = [...offered.published, ...offered.withdrawn];
  current.model ||= names[0] ?? "";
  const choices = [...new Set([...names, current.model])].filter(Boolean);
  if (choices.join() !== [...$("#model").options].map((option) => option.value).join()) {
    $("#model").replaceChildren(...choices.map((name) => new Option(name + (labels.get(name) ?? ""), name)));
  }
  $("#model").value = current.model;
  showSend();
  return current.model !== before;
}

// showSend offers Stop only in the conversation that is being answered. A tab follows one reply at a time, so the others wait.
function showSend() {
  const isBusyElsewhere = isReplying() && !isReplyingHere();
  $("#send").textContent = isReplyingHere() ? "Stop" : "Send";
  $("#send").disabled = !current.model || isBusyElsewhere;
  $("#elsewhere").hidden = !isBusyElsewhere;
}

// checkSettings returns whether the settings are valid. If not, it points at the one that is wrong.
function checkSettings() {
  if (!$("#settings form").checkValidity()) $("#settings").open = true;
  return $("#settings form").reportValidity();
}

function show(conversation) {
  current = conversation.id === replying?.conversation.id ? replying.conversation : conversation;
  sessionStorage.setItem("open", current.id);
  for (const [name, value] of Object.entries(current.settings)) $("#settings form").elements[name].value = value;
  showModel();
  showConversation();
  changed();
}

function open(conversation) {
  collect(conversation);
  show(conversation);
}

// collect reads the rest of each reply that a conversation still lacks and the node may have, and saves it.
// Another tab may be reading the same reply, so this one cannot stop it.
function collect(conversation) {
  for (const turn of conversation.turns) {
    if (turn.replyId && !isUnderWay(turn) && !lost.has(turn.replyId)) collecting.set(turn.replyId, collectReply(conversation.id, turn));
  }
}

const isUnderWay = ({ replyId }) => Boolean(replyId) && (replyId === replying?.turn.replyId || collecting.has(replyId));

// wholeReply waits for a reply to end, and returns the response that has it. It returns null if the node does not have it, or if
// another tab has saved it meanwhile.
async function wholeReply(id, replyId) {
  // A tab saves a turn before it asks for the reply, and asks only once the replies before that have ended.
  const maxMisses = 3;
  for (let misses = 0; ; await new Promise((go) => setTimeout(go, 1000))) {
    try {
      const response = await ask(`ui/replies/${replyId}?whole=1`);
      if (response.status !== 202) return response;
    } catch (error) {
      if (error.status !== 404) throw error;
      const turns = conversations.load(id)?.turns ?? [];
      const at = turns.findIndex((turn) => turn.replyId === replyId);
      if (at < 0) return null;
      misses = turns.slice(0, at).some(isUnderWay) ? 0 : misses + 1;
      if (misses > maxMisses) {
        lost.add(replyId);
        return null;
      }
    }
  }
}

// collectReply returns the error if its connection breaks, in which case the node may still have the reply.
async function collectReply(id, { replyId, ...unfinished }) {
  const turn = { ...unfinished, content: "", reasoning: "", error: undefined };
  try {
    try {
      const response = await wholeReply(id, replyId);
      if (!response) return;
      for await (const chunk of chunks(response)) absorb(turn, chunk);
      delete turn.earlier;
    } catch (error) {
      // The turn stays as it was saved unless the error is the reply's own, and not that of a connection, a proxy or a password.
      const isFromNode = error.status === undefined || (error.isJSON && ![401, 403].includes(error.status));
      const losesText = turn.content.length < unfinished.content.length || turn.reasoning.length < unfinished.reasoning.length;
      if (error instanceof TypeError) return error;
      if (!isFromNode || losesText) return;
      Object.assign(turn, { error: error.message, cutShort: false });
    }
    const conversation = inMemory().find((copy) => copy.id === id) ?? conversations.load(id);
    if (!conversation) return;
    conversations.refresh(conversation, replying?.turn);
    conversation.turns = conversation.turns.map((saved) => (saved.replyId === replyId ? turn : saved));
    save(conversation);
  } finally {
    collecting.delete(replyId);
    conversations.refresh(current, replying?.turn);
    if (id === current.id) show(current);
  }
}

// requestFor returns the request for a turn's reply. It first waits for any earlier reply that is still under way, which the
// model must see too. It throws if signal is aborted meanwhile, or the connection for such a reply breaks, as it does at a reload.
async function requestFor(conversation, turn, signal) {
  const upToTurn = () => conversation.turns.slice(0, conversation.turns.indexOf(turn) + 1);
  collect(conversation);
  const awaited = upToTurn().map(({ replyId }) => collecting.get(replyId)).filter(Boolean);
  if (awaited.length > 0) {
    turn.waiting = true;
    save(conversation);
    const aborted = new Promise((go) => signal.addEventListener("abort", () => go([])));
    const broken = (await Promise.race([Promise.all(awaited), aborted])).find(Boolean);
    if (broken) throw broken;
    conversations.refresh(conversation, turn);
  }
  if (turn.waiting) {
    delete turn.waiting;
    save(conversation);
  }
  signal.throwIfAborted();
  return JSON.stringify(conversations.request({ ...conversation, turns: upToTurn() }));
}

// showSaved shows any change that has been saved to the open conversation from elsewhere, and brings the other copies up to date.
function showSaved() {
  for (const copy of inMemory()) if (copy !== current) conversations.refresh(copy, replying?.turn);
  if (conversations.refresh(current, replying?.turn)) open(current);
  else showList();
}

// openNew opens an empty conversation with the same settings, and the same model unless that is no longer published.
function openNew() {
  const model = offered.published.includes(current.model) ? current.model : (offered.published[0] ?? current.model);
  open(conversations.create(model, readSettings()));
}

function save(conversation) {
  if (conversation.turns.length === 0) return;
  try {
    conversations.save(conversation, replying?.turn);
    unsaved.delete(conversation.id);
  } catch {
    unsaved.set(conversation.id, conversation);
  }
  $("#unsaved").hidden = unsaved.size === 0;
}

// everything returns every conversation, newest first, with those that did not fit in the browser's storage.
const everything = () => [...[...unsaved.values()].reverse(), ...conversations.all().filter(({ id }) => !unsaved.has(id))];
const latest = ({ id }) => unsaved.get(id) ?? conversations.load(id);

function remove(conversation) {
  const branches = everything().filter((other) => familyOf(other) === familyOf(conversation));
  const question = branches.length > 1 ? `Delete this conversation, with all ${branches.length} of its branches?` : "Delete this conversation?";
  if (confirm(question)) branches.forEach(({ id }) => forget(id));
}

// forget drops a conversation that the user has deleted, in this tab or another. It also removes what this tab may have saved since.
function forget(id) {
  if (id === replying?.conversation.id) {
    // An empty conversation is never saved, so the end of the reply cannot bring it back.
    replying.conversation.turns = [];
    replying.controller.abort();
  }
  conversations.remove(id);
  unsaved.delete(id);
  $("#unsaved").hidden = unsaved.size === 0;
  unsaved.forEach(save);
  if (id === current.id) openNew();
  else showList();
}

function showList() {
  const all = everything();
  family = all.filter((other) => familyOf(other) === familyOf(current) && other.id !== current.id);
  $("#export").disabled = all.length === 0;
  $("#conversations").replaceChildren(...listed(all, $("#search").value).map((saved) => {
    const item = element("li");
    const [{ prompt, files }] = saved.turns;
    const title = button(prompt.slice(0, 100) || files?.[0]?.name, () => open(latest(saved)));
    const cross = button("×", () => remove(saved));
    title.ariaCurrent = familyOf(saved) === familyOf(current);
    cross.ariaLabel = cross.title = "Delete";
    item.append(title, cross);
    return item;
  }));
}

function showConversation() {
  showList();
  const { scrollTop } = $("#messages");
  const items = current.turns.map((turn) => showTurn(turn, $("#turn").content.firstElementChild.cloneNode(true)));
  const isTyping = editors.keepingCursor(() => $("#messages").replaceChildren(...items));
  $("#messages").scrollTop = isTyping ? scrollTop : $("#messages").scrollHeight;
  showSend();
}

function showTurn(turn, item) {
  const live = turn === replying?.turn;
  item.ariaBusy = live;
  showPrompt(turn, item);
  const reply = live ? turn : kept(turn);
  $(".reasoning", item).hidden = !reply.reasoning;
  $(".reasoning summary", item).textContent = live && !turn.content ? "Thinking…" : "Reasoning";
  $(".reasoning div", item).textContent = reply.reasoning;
  $(".assistant", item).replaceChildren(render(reply.content));
  $(".error", item).textContent = turn.error ?? reply.error ?? "";
  showButtons(turn, item);
  return item;
}

// showButtons draws the line under a reply.
function showButtons(turn, item) {
  const live = turn === replying?.turn;
  const reply = live ? turn : kept(turn);
  const notes = reply.tokens ? [count(reply.tokens, "token"), `${reply.tokensPerS.toFixed(1)} tokens/s`] : [];
  if (reply.cutShort && !live) notes.push(reply.tokens ? "reached the limit on tokens" : reply.replyId ? "unfinished" : "stopped");
  const mayStillCome = live || (reply.replyId && !lost.has(reply.replyId));
  if (!mayStillCome && isLeftOut(reply)) notes.push("later replies will not see this message");
  const { version, retired, confirmed } = reply.version ?? {};
  if (retired) notes.push(`from version ${version}, which the operator has ${retired}`);
  else if (version && !confirmed) notes.push(`from version ${version}, which no tracker could confirm as the newest`);
  const footer = $("footer", item);
  footer.replaceChildren(element("span", notes.join(" · ")));
  if (reply.content && !live) footer.append(copyButton(reply.content));
  const at = current.turns.indexOf(turn);
  const isSettled = at >= 0 && !replying && !current.turns.slice(0, at + 1).some(isUnderWay);
  if (isSettled) {
    const again = turn === current.turns.at(-1) ? button("Retry", retry, "retry") : button("Retry", () => branch(turn, turn.prompt), "again");
    footer.append(button("Edit", () => edit(turn), "edit"), again);
  }
  if (at >= 0) footer.append(...branchButtons(at));
}

// showPrompt draws a turn's message once, since drawing it again would close its files, and take the cursor from its editor.
function showPrompt(turn, item) {
  if (item.dataset.turn === turn.id) return;
  item.dataset.turn = turn.id;
  $(".user", item).textContent = turn.prompt;
  $(".files", item).replaceChildren(...(turn.files ?? []).map(attachments.chip));
  if (!editors.isOpen(turn.id)) return;
  const cancel = () => {
    editors.close(turn.id);
    keepingPlace(showConversation);
  };
  const send = (text) => {
    if (!tidied(text) && !turn.files) return "The message is empty.";
    if (!maySendAt(turn)) return "Wait for the reply to end, or stop it.";
    if (checkSettings()) {
      editors.close(turn.id);
      branch(turn, tidied(text));
    }
    return "";
  };
  $(".user", item).hidden = true;
  $(".user", item).after(editors.form(turn.id, { send, cancel, isSendKey }));
}

// keepingPlace calls redraw, and scrolls back to where the reader was.
function keepingPlace(redraw) {
  const { scrollTop } = $("#messages");
  redraw();
  $("#messages").scrollTop = scrollTop;
}

function edit(turn) {
  editors.open(turn);
  keepingPlace(showConversation);
  editors.focus(turn.id);
}

const turnsBefore = ({ id }) => current.turns.slice(0, current.turns.findIndex((turn) => turn.id === id));
const maySendAt = (turn) => !replying && !turnsBefore(turn).some(isUnderWay);

// branch asks for a reply to a prompt in a turn's place. The conversation as it was stays, as another branch.
function branch(turn, prompt) {
  if (!maySendAt(turn) || !checkSettings()) return;
  const turns = turnsBefore(turn).map(settled);
  show({ ...conversations.create(current.model, readSettings()), family: familyOf(current), branchedAt: Date.now(), turns });
  converse({ id: conversations.newId(), prompt, files: turn.files });
}

function branchButtons(at) {
  const choices = alternatives(current, family, at);
  const place = choices.indexOf(current);
  if (choices.length < 2) return [];
  const step = (sign, ariaLabel, to) => Object.assign(button(sign, () => keepingPlace(() => open(latest(to) ?? current)), "branch"), { ariaLabel, disabled: !to });
  return [step("‹", "Earlier branch", choices[place - 1]), element("small", `${place + 1}/${choices.length}`), step("›", "Later branch", choices[place + 1])];
}

// showLastTurn redraws the last turn in place, and scrolls down with it unless the reader has scrolled up.
function showLastTurn(turn = current.turns.at(-1)) {
  const list = $("#messages");
  const following = list.scrollHeight - list.scrollTop - list.clientHeight < 40;
  if (list.lastChild) showTurn(turn, list.lastChild);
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

function absorb(turn, { choices: [choice], timings, kestrel }) {
  turn.version = kestrel ?? turn.version;
  turn.content += choice?.delta.content ?? "";
  turn.reasoning += choice?.delta.reasoning_content ?? "";
  if (choice?.finish_reason) turn.cutShort = choice.finish_reason === "length";
  if (timings) {
    turn.tokens = timings.predicted_n;
    turn.tokensPerS = timings.predicted_per_second;
  }
}

function converse(turn) {
  current.turns.push({ ...turn, content: "", reasoning: "", cutShort: true, replyId: conversations.newId() });
  follow(current, "PUT");
}

// retry asks again for the last reply. If that has any words, it stays as another branch.
function retry() {
  if (!checkSettings()) return;
  const last = current.turns.at(-1);
  const { files, ...earlier } = settled(last);
  const isElsewhere = family.some(({ turns }) => turns.some((turn) => nodeOf(turn) === nodeOf(last)));
  if ((earlier.content || earlier.reasoning) && !isElsewhere) {
    const copy = { ...current, id: conversations.newId(), family: familyOf(current), turns: current.turns.map(settled) };
    save(copy);
    // With no room for both, the reply that is stored stays so, and the new one is what is not.
    if (unsaved.has(copy.id)) show(copy);
  }
  const attempt = nextAttempt([current, ...family], last);
  current.turns.pop();
  converse({ id: last.id, attempt, prompt: last.prompt, files, earlier: earlier.content ? earlier : undefined });
}

// follow streams the reply to a conversation's last turn, from its start. The node keeps computing a reply while the page
// reloads, so method is either a PUT that starts the reply, or a GET that resumes it.
async function follow(conversation, method) {
  const turn = conversation.turns.at(-1);
  const controller = new AbortController();
  const path = `ui/replies/${turn.replyId}`;
  replying = { conversation, turn, controller };
  sessionStorage.setItem("replying", turn.replyId);
  delete turn.error;
  if (method === "PUT") save(conversation);
  showConversation();
  changed();
  let frame = 0;
  let saving = 0;
  let mayGoOn = false;
  try {
    const body = method === "PUT" ? await requestFor(conversation, turn, controller.signal) : undefined;
    const response = await ask(path, { method, body, signal: controller.signal });
    Object.assign(turn, { content: "", reasoning: "", cutShort: true });
    for await (const chunk of chunks(response)) {
      absorb(turn, chunk);
      // Pieces that arrive together are saved together.
      saving ||= setTimeout(() => {
        saving = 0;
        conversations.saveUnfinished(conversation.id, turn);
      });
      cancelAnimationFrame(frame);
      if (conversation === current) frame = requestAnimationFrame(() => showLastTurn());
    }
    delete turn.earlier;
  } catch (error) {
    // A TypeError means that the connection has broken, as it does when the page reloads.
    mayGoOn = error instanceof TypeError;
    const message = mayGoOn ? `The connection to Kestrel failed (${error.message}). Check that it is running, and then press Retry.` : error.message;
    if (!controller.signal.aborted) Object.assign(turn, { error: message, cutShort: false });
    else if (!isLeftOut(turn)) delete turn.earlier; // The words that were read stay, and the earlier reply is another branch.
  }
  if (!mayGoOn) delete turn.replyId;
  cancelAnimationFrame(frame);
  clearTimeout(saving);
  replying = null;
  save(conversation);
  // If this fails, the node deletes the reply after two minutes.
  if (!mayGoOn) ask(path, { method: "DELETE", keepalive: true }).catch(() => {});
  showSend();
  showList();
  // Every turn gets its buttons back, and the reader keeps their place.
  if (turn === current.turns.at(-1) && $("#messages").children.length === current.turns.length) {
    current.turns.forEach((each, i) => showButtons(each, $("#messages").children[i]));
    showLastTurn();
  } else {
    showConversation();
  }
  changed();
}

// tidied keeps the indentation of a message's first line, since it matters in code.
const tidied = (text) => text.trimEnd().replace(/^\s*\n/, "");

// isSendKey returns whether a key in a message sends it, and if so keeps it out of the text.
function isSendKey(event) {
  const sends = event.key === "Enter" && !event.shiftKey && !event.isComposing;
  if (sends) event.preventDefault();
  return sends;
}

$("#compose").onsubmit = (event) => {
  event.preventDefault();
  const prompt = tidied($("#prompt").value);
  const isReady = (prompt || !attachments.isEmpty()) && !attachments.isReading();
  if (isReplyingHere()) {
    replying.controller.abort();
  } else if (isReady && checkSettings()) {
    $("#prompt").value = "";
    sessionStorage.removeItem("draft");
    converse({ id: conversations.newId(), prompt, files: attachments.take() });
  }
};

// The first click of a double click turns Send into Stop, or back, so the second must do nothing.
$("#send").onclick = (event) => {
  if (event.detail > 1) event.preventDefault();
};

$("#elsewhere button").onclick = () => open(replying.conversation);

$("#prompt").onkeydown = (event) => {
  if (isSendKey(event) && !replying) $("#send").click();
};

// A message that has not been sent outlasts a reload.
$("#prompt").value ||= sessionStorage.getItem("draft") ?? "";
$("#prompt").oninput = () => remember("draft", $("#prompt").value);

$("#new").onclick = () => {
  openNew();
  $("#prompt").focus();
};

$("#search").oninput = showList;
$("#export").onclick = () => archive.download(everything());
$("#import").onclick = () => $("#import-file").click();

// add joins imported conversations to those that are here, and says what came of it.
function add(imported) {
  const here = Map.groupBy(everything(), familyOf);
  const gained = new Set();
  const unfit = new Set();
  for (const conversation of imported) {
    const relatives = here.get(familyOf(conversation)) ?? [];
    const next = joined(conversation, relatives, conversations.newId());
    if (!next) continue;
    save(next);
    here.set(familyOf(next), [next, ...relatives.filter(({ id }) => id !== next.id)]);
    gained.add(familyOf(next));
    if (unsaved.has(next.id)) unfit.add(familyOf(next));
  }
  if (gained.size === 0) return "Nothing was imported, since all of that file is here already.";
  const saved = `Imported ${count(gained.size - unfit.size, "conversation")}.`;
  return unfit.size === 0 ? saved : `${saved} This browser has no room for ${unfit.size} more, which will be gone after a reload.`;
}

$("#import-file").onchange = async ({ target: picker }) => {
  try {
    $("#imported").textContent = add(archive.parse(await picker.files[0].text()));
  } catch (error) {
    $("#imported").textContent = plain(error);
  }
  picker.value = "";
  if (unsaved.has(current.id)) open(unsaved.get(current.id));
  showSaved();
};

$("#model").onchange = () => {
  current.model = $("#model").value;
  save(current);
  changed();
};

$("#settings form").oninput = () => {
  current.settings = readSettings();
  rememberChoices();
  save(current);
};

addEventListener("pagehide", () => replying && save(replying.conversation));
addEventListener("storage", (event) => {
  const deleted = conversations.deletedBy(event);
  if (deleted) forget(deleted);
  else if (conversations.isAboutUnfinished(event)) showOtherTabsReply();
  else showSaved();
});

// showOtherTabsReply shows the words that another tab has saved so far of the open conversation's last reply.
function showOtherTabsReply() {
  const { replyId } = current.turns.at(-1) ?? {};
  const growing = collecting.has(replyId) && conversations.load(current.id)?.turns.at(-1);
  if (growing?.replyId === replyId && replyId) showLastTurn(growing);
}

// A tab that has been reloaded goes on with its own reply.
const reopened = conversations.load(sessionStorage.getItem("open"));
show(reopened ?? conversations.create(sessionStorage.getItem("model"), JSON.parse(sessionStorage.getItem("settings")) ?? readSettings()));
const unfinished = conversations.all().find(({ turns }) => turns.at(-1).replyId === (sessionStorage.getItem("replying") ?? ""));
if (unfinished) follow(unfinished.id === current.id ? current : unfinished, unfinished.turns.at(-1).waiting ? "PUT" : "GET");

// The node keeps a reply for only two minutes after its page has closed, so this page collects any without being asked.
conversations.all().forEach(collect);
