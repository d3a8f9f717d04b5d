// TestRealClients in ../clients_test.go starts the two servers, says what their models do, and runs this.

import assert from "node:assert/strict";
import { webcrypto } from "node:crypto";
import { describe, test } from "node:test";
import { anthropic, clients, ollama, openai } from "./clients.js";

// LangChain needs this global, which Debian 12's Node 18 lacks.
globalThis.crypto ??= webcrypto;

const { KESTREL_URL: url, SCRIPTED_URL: scripted } = process.env;
const prompt = "How is the weather?";
const messages = [{ role: "user", content: prompt }];
const schema = { type: "object", properties: { city: { type: "string", enum: ["Oslo"] } }, required: ["city"], additionalProperties: false };
const tools = [{ name: "weather", description: "Forecasts the weather.", parameters: schema }];
const says = (words) => (error) => assert.match(error.message ?? JSON.stringify(error), words) ?? true;

// withEach runs a check with every client, streamed and not.
function withEach(name, check) {
  describe(name, { concurrency: true }, () => {
    for (const [client, ask] of Object.entries(clients)) {
      for (const stream of [false, true]) {
        test(`${client}${stream ? ", streamed" : ""}`, () => check((q) => ask({ url, prompt, stream, ...q })));
      }
    }
  });
}

test("Ollama's pull shows progress, and delete undoes it", async () => {
  const lines = [];
  for await (const line of await ollama(url).pull({ model: "answers", stream: true })) lines.push(line);
  assert.equal(lines.at(-1).status, "success");
  assert.ok(lines.at(-2).completed > 0 && lines.at(-2).completed === lines.at(-2).total);
  await ollama(url).delete({ model: "answers" });
  const again = [];
  for await (const line of await ollama(url).pull({ model: "answers", stream: true })) again.push(line);
  assert.equal(again.at(-2).completed, lines.at(-2).completed);
  assert.equal((await ollama(url).pull({ model: "answers" })).status, "success");
});

withEach("a reply has its reasoning apart, and its tokens counted", async (ask) => {
  const reply = await ask({ model: "answers" });
  assert.deepEqual([reply.text, reply.reasoning, reply.calls, reply.cutShort], ["It is sunny.", "Let me see.", [], false]);
  assert.ok(reply.tokens[0] > prompt.length && reply.tokens[1] >= 5, String(reply.tokens));
});

test("Ollama's ps lists only the model that has been used", async () => {
  assert.deepEqual((await ollama(url).ps()).models.map((m) => m.name), ["answers"]);
});

withEach("a limit on tokens cuts a reply short", async (ask) => {
  const reply = await ask({ model: "answers", maxTokens: 4 });
  assert.deepEqual([reply.text, reply.cutShort], ["It is", true]);
});

withEach("a reply follows a schema", async (ask) => {
  assert.deepEqual(JSON.parse((await ask({ model: "answers", schema })).text), { city: "Oslo" });
});

withEach("a prompt that is too long is refused", async (ask) => {
  await assert.rejects(ask({ model: "answers", prompt: "long ".repeat(2000) }), (error) => {
    assert.equal(error.status ?? error.statusCode ?? error.status_code ?? error.cause.status, 400);
    return says(/the context holds/)(error);
  });
});

withEach("an unknown model is refused", (ask) => assert.rejects(ask({ model: "other" }), says(/unknown model/)));

withEach("the model calls a tool, and is told the result", async (ask) => {
  const reply = await ask({ model: "calls", tools });
  assert.deepEqual(reply.calls, [["weather", { city: "Oslo" }]]);
  assert.ok((await reply.answer("calls", "Sun")).tokens[0] > reply.tokens[0]);
});

withEach("a reply can have text and several calls", async (ask) => {
  const reply = await ask({ url: scripted, model: "calls-twice", tools });
  assert.deepEqual([reply.text, reply.calls], ["I will look.", [["weather", { city: "Oslo" }], ["weather", { city: "Oslo" }]]]);
});

withEach("a conversation reaches the engine whole", async (ask) => {
  const reply = await ask({ url: scripted, model: "calls", tools });
  const seen = JSON.parse((await reply.answer("echoes", "Sun")).text);
  assert.deepEqual(seen.Tools, [{ Name: "weather", Description: tools[0].description, Parameters: schema }]);
  assert.deepEqual(seen.Messages.map((m) => [m.Role, m.Content]), [["user", prompt], ["assistant", "I will look."], ["tool", "Sun"]]);
  const [{ Name, Arguments, ID }] = seen.Messages[1].Calls;
  assert.deepEqual([Name, JSON.parse(Arguments)], ["weather", { city: "Oslo" }]);
  assert.ok([ID, ""].includes(seen.Messages[2].CallID));
});

withEach("a reply that breaks off is an error", (ask) => assert.rejects(ask({ url: scripted, model: "breaks" }), says(/no reachable holder/)));

withEach("a client sees through the signs of life", async (ask) => {
  assert.equal((await ask({ url: scripted, model: "pauses" })).text, "It is sunny.");
});

test("each client lists the models", async () => {
  const names = ["answers", "calls"];
  assert.deepEqual((await openai(url).models.list()).data.map((m) => m.id), names);
  assert.deepEqual((await anthropic(url).models.list()).data.map((m) => m.display_name), names);
  assert.deepEqual((await ollama(url).list()).models.map((m) => m.name), names);
  assert.deepEqual((await ollama(url).ps()).models.map((m) => m.name).sort(), names);
  const shown = await ollama(url).show({ model: "calls:latest" });
  assert.ok(shown.capabilities.includes("tools") && shown.license === "CC0-1.0");
});

test("a text is continued without a template", async () => {
  const request = { model: "answers", prompt: "Once", temperature: 0, stop: "sunny" };
  const want = "<think>\nLet me see.\n</think>\n\nIt is ";
  assert.equal((await openai(url).completions.create(request)).choices[0].text, want);
  let text = "";
  for await (const chunk of await openai(url).completions.create({ ...request, stream: true })) text += chunk.choices[0].text;
  assert.equal(text, want);
  const options = { temperature: 0, stop: ["sunny"] };
  assert.equal((await ollama(url).generate({ model: "answers", prompt: "Once", raw: true, options })).response, want);
  assert.equal((await ollama(url).generate({ model: "answers", prompt: "Once", options: { temperature: 0 } })).response, "It is sunny.");
});

test("a call can be demanded of a model that would rather talk", async () => {
  const request = { model: "answers", messages, temperature: 0, max_tokens: 500 };
  const { choices } = await openai(url).chat.completions.create({
    ...request, tools: [{ type: "function", function: tools[0] }], tool_choice: { type: "function", function: { name: "weather" } },
  });
  assert.equal(choices[0].finish_reason, "tool_calls");
  const message = await anthropic(url).messages.create({ ...request, tools: [{ name: "weather", input_schema: schema }], tool_choice: { type: "any" } });
  assert.deepEqual([message.stop_reason, message.content.at(-1).input], ["tool_use", { city: "Oslo" }]);
});

test("a client that takes one call at a time gets one", async () => {
  const { choices } = await openai(scripted).chat.completions.create({ model: "calls-twice", messages, parallel_tool_calls: false });
  assert.equal(choices[0].message.tool_calls.length, 1);
});

test("a response can continue the previous one", async () => {
  const { responses } = openai(scripted);
  const { id } = await responses.create({ model: "calls", input: prompt });
  const seen = JSON.parse((await responses.create({ model: "echoes", previous_response_id: id, input: "Well?" })).output_text);
  assert.deepEqual(seen.Messages.map((m) => m.Content), [prompt, "I will look.", "Well?"]);
  await assert.rejects(responses.create({ model: "echoes", previous_response_id: "resp_other", input: "Well?" }), { status: 404 });
});

test("each API's way of turning reasoning off reaches the engine", async () => {
  const request = { model: "echoes", messages };
  const replies = [
    (await openai(scripted).chat.completions.create({ ...request, reasoning_effort: "none" })).choices[0].message.content,
    (await openai(scripted).responses.create({ model: "echoes", input: prompt, reasoning: { effort: "none" } })).output_text,
    (await anthropic(scripted).messages.create({ ...request, max_tokens: 9, thinking: { type: "disabled" } })).content[0].text,
    (await ollama(scripted).chat({ ...request, think: false })).message.content,
  ];
  for (const reply of replies) assert.equal(JSON.parse(reply).Effort, "none");
});

test("an agent's tools can be in namespaces, and its instructions in several messages", async () => {
  const { responses } = openai(url);
  const request = { tools: [{ type: "namespace", name: "sky", tools: [{ type: "function", ...tools[0] }] }], temperature: 0 };
  const { output } = await responses.create({ ...request, model: "answers", input: prompt, tool_choice: "required" });
  assert.deepEqual([output.at(-1).namespace, output.at(-1).name], ["sky", "weather"]);
  const input = [{ role: "developer", content: "two" }, ...messages, ...output];
  const seen = JSON.parse((await openai(scripted).responses.create({ ...request, model: "echoes", instructions: "one", input })).output_text);
  assert.deepEqual([seen.Messages[0].Content, seen.Messages[2].Calls[0].Name], ["one\n\ntwo", seen.Tools[0].Name]);
});

test("a reply that the client has begun is refused, and not begun again", async () => {
  const begun = [...messages, { role: "assistant", content: "It" }];
  await assert.rejects(anthropic(scripted).messages.create({ model: "echoes", max_tokens: 9, messages: begun }), { status: 400 });
});

test("Anthropic's agent loop goes on without a thread", async () => {
  let runs = 0;
  const weather = { name: "weather", input_schema: schema, parse: (input) => input, run: () => `Sun ${++runs}` };
  await anthropic(url).beta.messages.toolRunner({ model: "calls", max_tokens: 500, temperature: 0, messages, tools: [weather], max_iterations: 2 });
  assert.ok(runs > 0);
});
