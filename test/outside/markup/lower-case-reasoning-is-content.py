#!/usr/bin/env python3
"""B16: unexpected reasoning that is a whole sentence in lower case comes as content, with its tags, if the answer begins in lower case too. And a mention of both
tags over two lines still loses its start. In the control the reasoning has a capital, and the mention is between backticks."""
from lib import *

THE, Q = ("The", "`") if CONTROL else ("the", "")


def check():
    reply = f"<think>¦ {THE} user wants one word. ¦</think>¦ yes"
    got = replies(["<think>"], llama=(LLAMA3, reply, {}), off=(QWEN35, reply, dict(chat_template_kwargs=dict(enable_thinking=False))),
                  lines=(QWEN35, f"{THOUGHT}\n\n{Q}<think>{Q} opens the reasoning.\nThe tag {Q}</think>{Q} ends it.", {}))
    want = dict(llama="yes", off="yes", lines=f"{Q}<think>")
    return any(status != 200 or not (content or "").startswith(want[name]) for name, (status, content, _) in got.items()), str(got)


main(check)
