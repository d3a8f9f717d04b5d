#!/usr/bin/env python3
"""B16: GLM writes a call straight after its content, with no line break. If the content's last line begins with >, the call that ends the reply comes as content.

--control leaves out the >."""
from chatlib import *

SAYS = "I will save this note:\n\n" + "> " * (not CONTROL) + "Buy milk."


def check():
    got = replies(m=(GLM, THOUGHT + SAYS + "¦" + glm_call("write", text="Buy milk."), dict(tools=[tool("write", fields(text=STRING))])))
    status, _, calls = got["m"]
    assert status == 200, got
    return not calls, str(got)


main(check)
