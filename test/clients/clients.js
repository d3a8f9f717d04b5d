// The real client packages, each behind the same function:
//
//   ask({ url, model, stream, prompt, tools, schema, maxTokens }) -> { text, reasoning, calls, tokens, cutShort, answer }
//
// answer(model, result) goes on after a call. It sends back the client's own record of the reply, as a program would.

import { createOpenAI } from "@ai-sdk/openai";
import { createOpenAICompatible } from "@ai-sdk/openai-compatible";
import Anthropic from "@anthropic-ai/sdk";
import { ToolMessage } from "@langchain/core/messages";
import { ChatOllama } from "@langchain/ollama";
import { ChatOpenAI } from "@langchain/openai";
import { Output, generateText, jsonSchema, streamText } from "ai";
import { Ollama } from "ollama";
import OpenAI from "openai";

export const apiKey = "secret";
export const openai = (url) => new OpenAI({ baseURL: `${url}/v1`, apiKey });
export const anthropic = (url) => new Anthropic({ baseURL: url, apiKey });
export const ollama = (url) => new Ollama({ host: url, headers: { Authorization: `Bearer ${apiKey}` } });

const opening = (q) => [{ role: "user", content: q.prompt }];
const functions = (q) => q.tools?.map((tool) => ({ type: "function", function: tool }));
const join = (parts, key) => parts.map((part) => part[key] ?? "").join("");

async function openaiChat(q, messages = opening(q)) {
  const { completions } = openai(q.url).chat;
  const request = {
    model: q.model, messages, temperature: 0, max_completion_tokens: q.maxTokens, tools: functions(q),
    response_format: q.schema && { type: "json_schema", json_schema: { name: "reply", schema: q.schema } },
  };
  let streamed = ""; // the client keeps only the last piece of a field that it does not know
  const { choices: [{ message, finish_reason }], usage } = q.stream
    ? await completions.stream({ ...request, stream_options: { include_usage: true } })
        .on("chunk", (chunk) => (streamed += chunk.choices[0]?.delta.reasoning_content ?? "")).finalChatCompletion()
    : await completions.create(request);
  const calls = message.tool_calls ?? [];
  return {
    text: message.content ?? "", reasoning: streamed || message.reasoning_content,
    calls: calls.map((call) => [call.function.name, JSON.parse(call.function.arguments)]),
    tokens: [usage.prompt_tokens, usage.completion_tokens], cutShort: finish_reason === "length",
    answer: (model, content) => openaiChat({ ...q, model }, [...messages, message, { role: "tool", tool_call_id: calls[0].id, content }]),
  };
}

async function openaiResponses(q, input = opening(q)) {
  const { responses } = openai(q.url);
  const request = {
    model: q.model, input, temperature: 0, max_output_tokens: q.maxTokens, store: false,
    tools: q.tools?.map((tool) => ({ type: "function", ...tool })),
    text: q.schema && { format: { type: "json_schema", name: "reply", schema: q.schema } },
  };
  const { output, usage, status, error } = q.stream ? await responses.stream(request).finalResponse() : await responses.create(request);
  if (error) throw new Error(error.message);
  const calls = output.filter((item) => item.type === "function_call");
  return {
    text: join(output.flatMap((item) => item.content ?? []), "text"), reasoning: join(output.flatMap((item) => item.summary ?? []), "text"),
    calls: calls.map((call) => [call.name, JSON.parse(call.arguments)]),
    tokens: [usage.input_tokens, usage.output_tokens], cutShort: status === "incomplete",
    answer: (model, result) =>
      openaiResponses({ ...q, model }, [...input, ...output, { type: "function_call_output", call_id: calls[0].call_id, output: result }]),
  };
}

async function anthropicMessages(q, messages = opening(q)) {
  const api = anthropic(q.url).messages;
  const request = {
    model: q.model, messages, temperature: 0, max_tokens: q.maxTokens ?? 500,
    tools: q.tools?.map(({ parameters, ...tool }) => ({ ...tool, input_schema: parameters })),
    output_config: q.schema && { format: { type: "json_schema", schema: q.schema } },
  };
  const { content, usage, stop_reason } = q.stream ? await api.stream(request).finalMessage() : await api.create(request);
  const calls = content.filter((block) => block.type === "tool_use");
  return {
    text: join(content, "text"), reasoning: join(content, "thinking"), calls: calls.map((call) => [call.name, call.input]),
    tokens: [usage.input_tokens + usage.cache_read_input_tokens, usage.output_tokens], cutShort: stop_reason === "max_tokens",
    answer: (model, result) => anthropicMessages({ ...q, model }, [
      ...messages, { role: "assistant", content },
      { role: "user", content: [{ type: "tool_result", tool_use_id: calls[0].id, content: result }] },
    ]),
  };
}

async function ollamaChat(q, messages = opening(q)) {
  const reply = await ollama(q.url).chat({
    model: `${q.model}:latest`, messages, stream: q.stream, tools: functions(q), format: q.schema,
    options: { temperature: 0, num_predict: q.maxTokens ?? -1, num_ctx: 8192 },
  });
  const lines = [];
  for await (const line of q.stream ? reply : [reply]) lines.push(line);
  const [pieces, last] = [lines.map((line) => line.message), lines.at(-1)];
  const message = {
    role: "assistant", content: join(pieces, "content"), thinking: join(pieces, "thinking"), tool_calls: pieces.flatMap((m) => m.tool_calls ?? []),
  };
  return {
    text: message.content, reasoning: message.thinking, calls: message.tool_calls.map((call) => [call.function.name, call.function.arguments]),
    tokens: [last.prompt_eval_count, last.eval_count], cutShort: last.done_reason === "length",
    answer: (model, content) => ollamaChat({ ...q, model }, [...messages, message, { role: "tool", tool_name: "weather", content }]),
  };
}

const vercel = (provider) => async function ask(q, messages = opening(q)) {
  let failure;
  const result = await (q.stream ? streamText : generateText)({
    model: provider({ name: "kestrel", baseURL: `${q.url}/v1`, apiKey, includeUsage: true, supportsStructuredOutputs: true })(q.model),
    messages, temperature: 0, maxOutputTokens: q.maxTokens, maxRetries: 0, onError: ({ error }) => (failure ??= error),
    tools: q.tools && Object.fromEntries(q.tools.map((t) => [t.name, { description: t.description, inputSchema: jsonSchema(t.parameters) }])),
    output: q.schema && Output.object({ schema: jsonSchema(q.schema) }),
  });
  await result.consumeStream?.();
  if (failure) throw failure;
  const [calls, usage, { messages: said }] = await Promise.all([result.toolCalls, result.usage, result.response]);
  return {
    text: await result.text, reasoning: await result.reasoningText, calls: calls.map((call) => [call.toolName, call.input]),
    tokens: [usage.inputTokens, usage.outputTokens], cutShort: (await result.finishReason) === "length",
    answer: (model, value) => ask({ ...q, model }, [...messages, ...said, {
      role: "tool", content: [{ type: "tool-result", toolCallId: calls[0].toolCallId, toolName: "weather", output: { type: "text", value } }],
    }]),
  };
};

const langchain = (chatModel) => async function ask(q, messages = opening(q)) {
  let message;
  if (q.schema) {
    message = (await chatModel(q).withStructuredOutput(q.schema, { method: "jsonSchema", includeRaw: true }).invoke(messages)).raw;
  } else {
    const model = q.tools ? chatModel(q).bindTools(functions(q)) : chatModel(q);
    for await (const chunk of q.stream ? await model.stream(messages) : [await model.invoke(messages)]) message = message?.concat(chunk) ?? chunk;
  }
  const { finish_reason, done_reason } = message.response_metadata;
  return {
    text: message.text, reasoning: message.additional_kwargs.reasoning_content, calls: message.tool_calls.map((call) => [call.name, call.args]),
    tokens: [message.usage_metadata.input_tokens, message.usage_metadata.output_tokens], cutShort: (finish_reason ?? done_reason) === "length",
    answer: (model, result) => ask({ ...q, model }, [...messages, message, new ToolMessage(result, message.tool_calls[0].id)]),
  };
};

export const clients = {
  "OpenAI's chat": openaiChat,
  "OpenAI's responses": openaiResponses,
  "Anthropic's messages": anthropicMessages,
  "Ollama's chat": ollamaChat,
  "Vercel AI by chat": vercel(createOpenAICompatible),
  "Vercel AI by responses": vercel(createOpenAI),
  "LangChain by OpenAI": langchain((q) => new ChatOpenAI({
    model: q.model, temperature: 0, maxTokens: q.maxTokens, maxRetries: 0, apiKey, configuration: { baseURL: `${q.url}/v1` },
  })),
  "LangChain by Ollama": langchain((q) => new ChatOllama({
    model: q.model, temperature: 0, numPredict: q.maxTokens, baseUrl: q.url, headers: { Authorization: `Bearer ${apiKey}` },
  })),
};
