#!/usr/bin/env python3
"""B16: a call that is in no code is made.

Each reply quotes a block of code, closes it, makes a call, says a sentence, and makes a second call. The second call's argument is part of a
document, with a fence or an underlined heading. The first call comes as content, and only the second is made. With --control that argument is plain."""
from lib import *

F = "```"
CASES = {
    "half-a-block": (QWEN35, qwen_call, f"make test\n{F}\n\n## Licence"),
    "heading": (QWEN35, qwen_call, "Usage\n~~~~~\n\nRun it."),
    "whole-block": (GLM, glm_call, f"{F}\nmake\n{F}\n"),
}


def check():
    def says(call, text):
        calls = [call("write", text=t).replace("¦", "") for t in ("x := 2", "Run it." if CONTROL else text)]
        return f"{THOUGHT}The file has:\n{F}go\nx := 1\n{F}\n{calls[0]}\nAnd the documents:\n{calls[1]}"

    request = dict(tools=[tool("write", fields(text=STRING))])
    got = replies(**{name: (family, says(call, text), request) for name, (family, call, text) in CASES.items()})
    lost = [name for name, (status, _, calls) in got.items() if status == 200 and len(calls) != 2]
    return bool(lost), f"{len(lost)} of {len(got)} replies had only one of their two calls made: {lost}"


main(check)
