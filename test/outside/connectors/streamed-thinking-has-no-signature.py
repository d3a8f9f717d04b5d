#!/usr/bin/env python3
"""B1: a reply is the same, streamed or whole. In Anthropic's streams a block of thinking gets its signature from a signature_delta, which Kestrel
never sends. Vercel AI's Anthropic provider, whose rule this client follows, then drops the block, so the model is not shown its own reasoning
when the tool's result comes back, and the prompt differs from that of a client that does not stream. The control does not stream."""
from lib import *


def streamed(node, body):
    blocks, arguments = [], ""
    with node.open("/v1/messages", {**body, "stream": True}) as r:
        for event in (json.loads(line[6:]) for line in r if line.startswith(b"data: ")):
            delta = event.get("delta", {})
            if event["type"] == "content_block_start":
                blocks.append({k: v for k, v in event["content_block"].items() if k != "signature"})
            elif delta.get("type") == "thinking_delta":
                blocks[-1]["thinking"] += delta["thinking"]
            elif delta.get("type") == "signature_delta":
                blocks[-1]["signature"] = delta["signature"]
            elif delta.get("type") == "input_json_delta":
                arguments += delta["partial_json"]
    blocks[-1]["input"] = json.loads(arguments)
    return [b for b in blocks if b["type"] != "thinking" or b.get("signature")]


def check():
    _, member = swarm(m=model("<think>¦The plan is to look it up, and then to compare.¦</think>¦" + hermes_call("f", a="x"), template(QWEN3)))
    node = member().serve()
    body = dict(model="m", max_tokens=50, temperature=0, tools=[dict(name="f", input_schema=fields(a=STRING))], messages=[dict(role="user", content="Go")])

    def next_prompt_tokens(blocks):
        result = dict(role="user", content=[dict(type="tool_result", tool_use_id=blocks[-1]["id"], content="ok")])
        usage = node.post("/v1/messages", {**body, "messages": body["messages"] + [dict(role="assistant", content=blocks), result]})[1]["usage"]
        return usage["input_tokens"] + usage["cache_read_input_tokens"]

    whole = lambda: node.post("/v1/messages", body)[1]["content"]
    expected, got = next_prompt_tokens(whole()), next_prompt_tokens(whole() if CONTROL else streamed(node, body))
    return got != expected, f"the next prompt has {got} tokens, and {expected} after a whole answer"


main(check)
