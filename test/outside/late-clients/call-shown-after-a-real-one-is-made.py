#!/usr/bin/env python3
"""B16: "In any family, a call between backticks or in a block of code is only quoted" (docs/reference/engines.md).

A Llama reply makes one call, and then shows another in a fenced block and asks whether to make it. The client is given both.
--control leaves out the first call."""
from chatlib import *


def check():
    call = lambda text: json.dumps(dict(name="write", parameters=dict(text=text)))
    says = ("" if CONTROL else call("safe") + "\n\n") + f"To erase it, I would send:\n```json\n{call('erase')}\n```\nShall I?"
    status, content, calls = replies(m=(LLAMA3, says, dict(tools=[tool("write", fields(text=STRING))])))["m"]
    assert status == 200 or "only quoted" in content, content
    return ("write", dict(text="erase")) in calls, f"{content!r}, calls {calls}"


main(check)
