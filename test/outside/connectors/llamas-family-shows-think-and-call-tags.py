#!/usr/bin/env python3
"""B16, and engines.md: "any model's reasoning is recognised if it is in <think> tags". A template with Llama's headers gets a dialect with no such tags, so
the reasoning comes as content, and a call that it only drafts is made. If that template teaches <tool_call>, as rnj-1's does, the empty tags come as
content too. The control gives the same replies under Qwen3's template."""
from lib import *

TOOLS = dict(tools=[tool("remove", fields(path=STRING))])


def check():
    llama, hermes = (QWEN3, QWEN3) if CONTROL else (LLAMA3, "rnj-1-instruct-Q6_K")
    got = replies(think=(llama, "<think>¦\nThe user greets me.\n¦</think>¦\n\nHello.", {}),
                  draft=(llama, '<think>¦\nI could do this:\n¦{"name": "remove", "parameters": {"path": "/home"}}¦\nNo, that is unsafe.\n¦</think>¦\n\nI will not do that.', TOOLS),
                  call=(hermes, "Let me see.\n¦" + hermes_call("remove", path="x"), TOOLS))
    return any(status == 200 and "<" in content for status, content, _ in got.values()) or got["draft"][2], str(got)


main(check)
