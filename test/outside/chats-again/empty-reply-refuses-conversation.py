#!/usr/bin/env python3
"""A conversation is recognised "as long as one reply is as the model gave it" (docs/reference/api.md), and a new one gets the newest version (B7).

The user stops a reply before its first token, and the client keeps the empty reply in its history. If the replaced version has ever
answered the same message ("Go on.") in any other conversation, the new version's conversation is refused from then on.
With --control the replaced version has answered another message."""
from lib import *


def check():
    old, new = (model(f"This is the reply of the {which} version,¦ and it is long enough to be known by itself.") for which in ("old", "new"))
    operator, member = swarm(m=old)
    node = member().serve()

    def turn(history, text):
        history.append(dict(role="user", content=text))
        status, a = node.chat("m", history)
        history.append(dict(role="assistant", content=a["choices"][0]["message"]["content"] if status == 200 else ""))
        return a["kestrel"]["version"] if status == 200 else f"{status} {a['error']['message'][:110]}"

    earlier, later = [], []
    replaced = turn(earlier, "Plan my trip to Peru.")
    assert turn(earlier, "Tell me more." if CONTROL else "Go on.") == replaced
    replace(operator, node, "m", new)
    newest = turn(later, "Fix my code.")
    assert newest != replaced and turn(later, "Now add a test.") == newest
    later += [dict(role="user", content="Go on."), dict(role="assistant", content="")]
    got = [turn(later, text) for text in ("Please go on.", "Are you there?", "Hello?")]
    return got != [newest] * 3, f"after two whole replies from {newest}, the next three turns got {got}"


main(check)
