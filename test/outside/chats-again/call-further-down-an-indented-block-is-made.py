#!/usr/bin/env python3
"""B16: a call "in a block of code is only quoted", unless that block "has no fences and ends the reply" (docs/reference/engines.md).

Each reply shows a call in an indented block, but not on its first line, and then asks whether to make it. The client is given the call.
With --control the call is the block's first line, and its only call."""
from lib import *

CALL = hermes_call("write", text="a").replace("¦", "")
BLOCKS = {"after-a-comment": f"# To save the file\n{CALL}", "in-a-dialogue": f"user: Save it.\nassistant: {CALL}", "second-call": f"{CALL}\nor\n{CALL}"}


def check():
    def says(name, block):
        return "For example:\n\n" + "".join(f"    {line}\n" for line in (CALL if CONTROL else block).split("\n")) + f"\nShall I ({name})?"

    request = dict(tools=[tool("write", fields(text=STRING))])
    got = replies(CALL_TAGS, **{name: (QWEN3, says(name, block), request) for name, block in BLOCKS.items()})
    assert all(status == 200 for status, _, _ in got.values()), got
    made = [name for name, (_, _, calls) in got.items() if calls]
    return bool(made), f"{len(made)} of {len(got)} shown calls were made: {made}"


main(check)
