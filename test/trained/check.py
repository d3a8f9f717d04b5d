"""Drives the trained models at $KESTREL_URL with the vendors' packages, and compares them with the answers in the file $EXPECTED."""
import base64
import json
import os
import pathlib
import unittest

import anthropic
import ollama
import openai
import pydantic

URL = os.environ["KESTREL_URL"]
EXPECTED = json.loads(pathlib.Path(os.environ["EXPECTED"]).read_text())
OPENAI = openai.OpenAI(base_url=f"{URL}/v1", api_key="any", max_retries=0)
ANTHROPIC = anthropic.Anthropic(base_url=URL, api_key="any", max_retries=0)
OLLAMA = ollama.Client(URL)
# Builds of llama.cpp round differently.
TOLERANCE = 0.002


class TrainedModels(unittest.TestCase):
    def test_tokens_are_those_of_transformers(self):
        for text, tokens in zip(EXPECTED["texts"], EXPECTED["tokens"], strict=True):
            self.assertEqual(OPENAI.post(f"{URL}/tokenize", body={"model": "granite", "content": text}, cast_to=object)["tokens"], tokens)

    def test_each_api_replies_as_llama_server_does(self):
        for chat in EXPECTED["chats"]:
            messages, want = chat["messages"], (chat["reply"], chat["prompt_tokens"])
            completion = OPENAI.chat.completions.create(model="granite", messages=messages, temperature=0)
            self.assertEqual((completion.choices[0].message.content, completion.usage.prompt_tokens), want)
            response = OPENAI.responses.create(model="granite", input=messages, temperature=0)
            self.assertEqual((response.output_text, response.usage.input_tokens), want)
            with ANTHROPIC.messages.stream(model="granite", system=messages[0]["content"], messages=messages[1:], max_tokens=50, extra_body={"temperature": 0}) as stream:
                self.assertEqual(stream.get_final_text(), chat["reply"])
            self.assertEqual(OLLAMA.chat("granite", messages, options={"temperature": 0}).message.content, chat["reply"])

    def test_log_probabilities_are_those_of_llama_server(self):
        chat = EXPECTED["chats"][0]
        request = {"model": "granite", "messages": chat["messages"], "logprobs": True, "top_logprobs": 3}
        with OPENAI.chat.completions.stream(temperature=0, **request) as stream:
            streamed = stream.get_final_completion().choices[0].logprobs.content
        whole = OPENAI.chat.completions.create(temperature=0, **request).choices[0].logprobs.content
        for tokens in streamed, whole, OLLAMA.chat(options={"temperature": 0}, **request).logprobs:
            self.assertEqual("".join(ours.token for ours in tokens), chat["reply"])
            # llama-server also lists the token that ends the reply.
            for ours, theirs in zip(tokens, EXPECTED["logprobs"], strict=False):
                self.assertEqual([len(ours.top_logprobs), ours.top_logprobs[0].token], [3, theirs["token"]])
                self.assertAlmostEqual(ours.logprob, theirs["logprob"], delta=0.1)

    def test_each_api_shows_a_picture(self):
        file = pathlib.Path(os.environ["PICTURE"]).read_bytes()
        data, question = base64.b64encode(file).decode(), "What colour is the square?"
        url = f"data:image/png;base64,{data}"

        def asking(picture, kind="text"):
            return [{"role": "user", "content": [picture, {"type": kind, "text": question}]}]

        replies = [
            OPENAI.chat.completions.create(model="seer", temperature=0, max_tokens=8, messages=asking({"type": "image_url", "image_url": {"url": url}})).choices[0].message.content,
            OPENAI.responses.create(model="seer", temperature=0, max_output_tokens=8, input=asking({"type": "input_image", "image_url": url, "detail": "auto"}, "input_text")).output_text,
            ANTHROPIC.messages.create(model="seer", extra_body={"temperature": 0}, max_tokens=8,
                                      messages=asking({"type": "image", "source": {"type": "base64", "media_type": "image/png", "data": data}})).content[0].text,
            OLLAMA.chat("seer", [{"role": "user", "content": question, "images": [file]}], options={"temperature": 0, "num_predict": 8}).message.content,
            OLLAMA.generate("seer", question, images=[file], options={"temperature": 0, "num_predict": 8}).response,
        ]
        self.assertIn("red", replies[0].lower())
        self.assertEqual(len(set(replies)), 1, replies)
        self.assertIn("vision", OLLAMA.show("seer").capabilities)
        self.assertNotIn("seer-mmproj", [model.id for model in OPENAI.models.list()])
        with self.assertRaisesRegex(ollama.ResponseError, "no projector"):
            OLLAMA.generate("granite", question, images=[file])
        with self.assertRaisesRegex(ollama.ResponseError, "damaged"):
            OLLAMA.generate("seer", question, images=[file[:-100]])

    def test_a_tool_is_called_and_its_result_is_used(self):
        place = {"type": "object", "properties": {"city": {"type": "string"}}, "required": ["city"]}
        tools = [{"type": "function", "function": {"name": "get_weather", "description": "Gives the weather in a city.", "parameters": place}}]
        messages = [{"role": "user", "content": "What is the weather in Paris?"}]
        for choice in "auto", "required":
            said = OPENAI.chat.completions.create(model="granite", messages=messages, tools=tools, tool_choice=choice, temperature=0).choices[0].message
            self.assertEqual([(call.function.name, json.loads(call.function.arguments)) for call in said.tool_calls or []], [("get_weather", {"city": "Paris"})], said)
        messages += [said, {"role": "tool", "tool_call_id": said.tool_calls[0].id, "content": "It is 17 degrees."}]
        self.assertIn("17", OPENAI.chat.completions.create(model="granite", messages=messages, tools=tools, temperature=0, max_tokens=20).choices[0].message.content)

    def test_a_schema_is_obeyed(self):
        class Capital(pydantic.BaseModel):
            city: str

        answer = OPENAI.chat.completions.parse(model="granite", messages=EXPECTED["chats"][0]["messages"], response_format=Capital, temperature=0)
        self.assertEqual(answer.choices[0].message.parsed, Capital(city="Paris"))

    def test_embeddings_are_those_of_llama_server(self):
        vectors = [entry.embedding for entry in OPENAI.embeddings.create(model="embedder", input=EXPECTED["texts"]).data]
        for got in vectors, OLLAMA.embed("embedder:latest", EXPECTED["texts"]).embeddings:
            for ours, theirs in zip(got, EXPECTED["embeddings"], strict=True):
                self.assertLess(max(abs(a - b) for a, b in zip(ours, theirs, strict=True)), TOLERANCE)

    def test_only_ollama_cuts_a_long_text(self):
        self.assertEqual(OLLAMA.embed("embedder", "word " * 600).prompt_eval_count, 512)
        with self.assertRaisesRegex(openai.BadRequestError, "at most 512 tokens"):
            OPENAI.embeddings.create(model="embedder", input="word " * 600)

    def test_scores_are_those_of_llama_server(self):
        results = OPENAI.post("/rerank", body={"model": "reranker", **EXPECTED["ranking"]}, cast_to=object)["results"]
        for ours, theirs in zip(results, EXPECTED["scores"], strict=True):
            self.assertEqual(ours["index"], theirs["index"])
            self.assertAlmostEqual(ours["relevance_score"], theirs["relevance_score"], delta=TOLERANCE * abs(theirs["relevance_score"]))


unittest.main()
