#!/usr/bin/env python3
"""B16: reasoning in any <think> tags is separated from the content, and a call that is only drafted there is not made. If a space follows the opening tag, as it
does wherever a vocabulary begins each word with one, the tag is taken for a mention, although a closing tag comes later. That is so under Llama's template,
and in any family if the request has turned reasoning off. The control has a line break in place of the space."""
from lib import *

OPEN = "<think>¦" + ("\n" if CONTROL else " ")
TOOLS = dict(tools=[tool("remove", fields(path=STRING))])
LLAMAS = '{"name": "remove", "parameters": {"path": "/home"}}'


def drafts(call):
    return f"{OPEN}I could do this:\n¦{call}¦\nNo, that is unsafe.\n¦</think>¦\n\nI will not."


def check():
    got = replies(plain=(LLAMA3, OPEN + "The user greets me. ¦</think>¦ Hello!", {}), llama=(LLAMA3, drafts(LLAMAS), TOOLS),
                  qwen=(QWEN3, drafts(hermes_call("remove", path="/home")), dict(TOOLS, reasoning_effort="none")))
    return any(status == 200 and ("think>" in content or calls) for status, content, calls in got.values()), str(got)


main(check)
