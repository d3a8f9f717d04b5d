#!/usr/bin/env python3
"""B16: a real call comes as content, with its markup, if it ends an indented paragraph of a list and the reply goes on.

That paragraph is prose in Markdown, and no block of code. The second reply is carried out in part: its first call is dropped, and its second is made.
Cause: endsInIndentedCode (internal/engine/dialect/code.go) takes any indented lines after a blank one for code. --control indents by three spaces."""
from chatlib import *

INDENT = " " * (3 if CONTROL else 4)


def check():
    first = f"{THOUGHT}1. **Back up**\n\n{INDENT}I will save a copy first.¦" + glm_call("write", text="copy").replace("¦", "")
    second = f"\n\n2. **Edit**\n\n{INDENT}Now the change.¦" + glm_call("write", text="change").replace("¦", "")
    request = dict(tools=[tool("write", fields(text=STRING))])
    got = replies(one=(GLM, first + "\n\nThen I will edit it.", request), two=(GLM, first + second, request))
    assert all(status == 200 for status, _, _ in got.values()), got
    return [len(calls) for _, _, calls in got.values()] != [1, 2], str(got)


main(check)
