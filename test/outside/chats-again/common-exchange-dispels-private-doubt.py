#!/usr/bin/env python3
"""B7: a conversation keeps its version, or on a private machine is refused after a restart.

An old conversation's latest exchange is a common one ("Thanks!", "You are welcome."), which the new version has since had in another
conversation. The new version then goes on with the old conversation, although it knows none of its other replies.
With --control the other conversation has another last message."""
from lib import *


def check():
    # Both versions give the same short reply, and differ only in the rest of what they say.
    old, new = (model(f"You are¦ welcome.¦ This longer reply is from the {which} version of the model.") for which in ("old", "new"))
    operator, member = swarm(m=old)
    node = member().serve("--private")

    def turn(history, text, **more):
        history.append(dict(role="user", content=text))
        status, a = node.chat("m", history, **more)
        if status != 200:
            return a["error"]["message"]
        history.append(dict(role="assistant", content=a["choices"][0]["message"]["content"]))
        return a["kestrel"]["version"]

    first, second = [], []
    began = turn(first, "Plan my trip to Peru.")
    assert turn(first, "Thanks!", max_tokens=2) == began
    replace(operator, node, "m", new)
    node.stop()
    node.serve("--private")
    newest = turn(second, "Fix my code.")
    assert newest.startswith("m@") and newest != began, newest
    assert turn(second, "Cheers!" if CONTROL else "Thanks!", max_tokens=2) == newest
    got = turn(first, "And the hotels?")
    return got == newest, f"the conversation began with {began}, and its third turn got: {got[:160]}"


main(check)
