#!/usr/bin/env python3
"""B16: a real call comes as content, with its markup, if it ends an indented paragraph of a list and the reply goes on.

That paragraph is prose in Markdown, and no block of code.
--control indents by three spaces."""
from chatlib import *

INDENT = " " * (3 if CONTROL else 4)


def check():
    first = f"{THOUGHT}1. **Back up**\n\n{INDENT}I will save a copy first.¦" + glm_call("write", text="copy")
    got = replies(one=(GLM, first + "¦\n\nThen I will edit it.", dict(tools=[tool("write", fields(text=STRING))])))
    assert all(status == 200 for status, _, _ in got.values()), got
    return len(got["one"][2]) != 1, str(got)


main(check)
