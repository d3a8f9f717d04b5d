#!/usr/bin/env python3
"""B7: a conversation keeps its version, "as long as one reply is as the model gave it" (docs/reference/api.md).

A conversation has had a whole reply from the old version. Its next message, "Go on.", is sent twice while Kestrel is down, and the
client keeps an empty reply for each. The new version has once been stopped after "Go on." in another conversation, and so takes this
one over. With --control it was stopped after another message."""
from lib import *


def check():
    old, new = (model(f"This is the reply of the {which} version, which is long enough to be known by itself,¦ and goes on.", loop=True) for which in ("old", "new"))
    operator, member = swarm(m=old)
    node = member().serve()
    user, assistant = (lambda text, role=role: dict(role=role, content=text) for role in ("user", "assistant"))

    def begin(text):
        a = node.chat("m", text, max_tokens=2)[1]
        return a["kestrel"]["version"], [user(text), assistant(a["choices"][0]["message"]["content"])]

    began, first = begin("Plan my trip.")
    replace(operator, node, "m", new)
    newest, second = begin("Fix my code.")
    assert newest != began
    with node.open("/v1/chat/completions", dict(model="m", messages=second + [user("More." if CONTROL else "Go on.")], stream=True)) as stream:
        next(line for line in stream if b"goes on" in line)
    status, a = node.chat("m", first + [user("Go on."), assistant("")] * 2 + [user("And the hotels?")], max_tokens=2)
    got = a["kestrel"]["version"] if status == 200 else a["error"]["message"][:100]
    return got == newest, f"the conversation began with {began}, and went on with {got}"


main(check)
