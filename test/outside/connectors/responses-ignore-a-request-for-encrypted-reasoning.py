#!/usr/bin/env python3
"""api.md: a field that Kestrel would not honour is refused, unless it cannot change a reply. A client that keeps its own history asks for
include: ["reasoning.encrypted_content"], and gets 200 with none. Vercel AI's OpenAI provider, whose rule this client follows, then drops the
reasoning, so the model is not shown it when the tool's result comes back. In the control the client sends back every item."""
from lib import *


def check():
    _, member = swarm(m=model("<think>¦The plan is to look it up, and then to compare.¦</think>¦" + hermes_call("f", a="x"), template(QWEN3)))
    node, question = member().serve(), [dict(role="user", content="Go")]
    body = dict(model="m", temperature=0, store=False, include=["reasoning.encrypted_content"], tools=[dict(type="function", name="f", parameters=fields(a=STRING))])
    status, first = node.post("/v1/responses", dict(body, input=question))
    if status == 400:
        return False, "the field is refused"

    def next_prompt_tokens(items):
        result = dict(type="function_call_output", call_id=items[-1]["call_id"], output="ok")
        return node.post("/v1/responses", dict(body, input=question + items + [result]))[1]["usage"]["input_tokens"]

    kept = [item for item in first["output"] if CONTROL or item["type"] != "reasoning" or item.get("encrypted_content")]
    expected, got = next_prompt_tokens(first["output"]), next_prompt_tokens(kept)
    return got != expected, f"the next prompt has {got} tokens, and {expected} with the reasoning"


main(check)
