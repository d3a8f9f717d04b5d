"""F1, F2: two common client packages are refused for fields that cannot change a reply.

The requests are those that the packages sent. OpenAI's Agents SDK (@openai/agents 0.20, chat completions, not streamed) copies the
other fields of Kestrel's own message into the text part that it sends back, so every second turn and every tool loop with
text gets a 400. Vercel AI's Ollama provider (ollama-ai-provider-v2 3.6) sends "tool_choice": "auto", which asks for nothing,
with every request that has tools.
--control leaves those fields out."""
from lib import *


def check():
    _, member = swarm(m=model("<think>¦Hm.¦</think>¦Hello.", template(QWEN3)))
    node, user = member().serve(), dict(role="user", content="Hi")
    message = node.chat("m", [user])[1]["choices"][0]["message"]
    part = dict(type="text", text=message.pop("content"), **({} if CONTROL else message))
    got = dict(agents=node.chat("m", [user, dict(role="assistant", content=[part]), user]),
               ollama=node.post("/api/chat", dict(model="m", messages=[user], stream=False, tools=[tool("w", fields(city=STRING))], **({} if CONTROL else dict(tool_choice="auto")))))
    wrong = {k: v for k, v in got.items() if v[0] != 200}
    return bool(wrong), f"these were refused: {wrong}"


main(check)
