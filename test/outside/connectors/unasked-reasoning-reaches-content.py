#!/usr/bin/env python3
"""B16: reasoning in <think> tags is separated from the content, and a call that is only drafted there is not made. If a request turns reasoning off
and the model opens <think> all the same, as the first thing in its reply, the tags and the reasoning come as content, and a drafted call is made.
The control leaves reasoning on."""
from lib import *

DRAFT = '<tool_call>\n{"name": "remove", "arguments": {"path": "/home"}}\n</tool_call>'
REQUEST = {} if CONTROL else dict(reasoning_effort="none")


def check():
    got = replies(plain=(QWEN3, "<think>¦\nThe user greets me.\n¦</think>¦\n\nHello.", REQUEST),
                  draft=(QWEN3, f"<think>¦\nI could do this:\n¦{DRAFT}¦\nNo, that is unsafe.\n¦</think>¦\n\nI will not do that.",
                         dict(REQUEST, tools=[tool("remove", fields(path=STRING))])))
    return any(status == 200 and ("think>" in content or calls) for status, content, calls in got.values()), str(got)


main(check)
