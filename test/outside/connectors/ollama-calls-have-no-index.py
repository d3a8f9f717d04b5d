#!/usr/bin/env python3
"""Ollama numbers the calls of a reply in function.index, and Kestrel leaves that out. Ollama's own Go package reads each as call 0, so a client that
gathers a stream's calls by their index keeps only one, or runs their arguments together. In the control the reply has one call."""
from lib import *


def check():
    says = '<tool_call>\n{"name": "f", "arguments": {"a": "x"}}\n</tool_call>' + '¦\n<tool_call>\n{"name": "f", "arguments": {"a": "y"}}\n</tool_call>' * (not CONTROL)
    _, member = swarm(m=model(says, template(QWEN3)))
    with member().serve().open("/api/chat", dict(model="m", messages=[dict(role="user", content="Go")], tools=[tool("f", fields(a=STRING))])) as r:
        indexes = [call["function"].get("index", 0) for line in r for call in json.loads(line)["message"].get("tool_calls", [])]
    assert indexes
    return len(set(indexes)) < len(indexes), f"the calls' indexes are {indexes}"


main(check)
