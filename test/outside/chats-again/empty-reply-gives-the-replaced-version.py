#!/usr/bin/env python3
"""B7 and B8: a new conversation gets the newest version, and a replaced one does not answer to its bare name while a tracker is in reach.

A reply of the old version to "Hi" was once stopped, in the middle of another conversation. After the replacement, a new conversation
begins with "Hi", gets no reply (the user stops it before its first token), and the client keeps that empty reply in its history.
The replaced version then answers this conversation to its end. With --control the stopped reply was to another message."""
from lib import *


def check():
    old, new = (model(f"The {which} version¦ goes on.", loop=True) for which in ("old", "new"))
    operator, member = swarm(m=old)
    node = member().serve()
    user, assistant = (lambda text, role=role: dict(role=role, content=text) for role in ("user", "assistant"))
    history = [dict(role="system", content="You are a travel agent."), user("Plan my trip.")]
    a = node.chat("m", history, max_tokens=2)[1]
    replaced = a["kestrel"]["version"]
    history += [assistant(a["choices"][0]["message"]["content"]), user("Hey" if CONTROL else "Hi")]
    with node.open("/v1/chat/completions", dict(model="m", messages=history, stream=True)) as stream:
        next(line for line in stream if b"goes on" in line)
    replace(operator, node, "m", new)
    status, a = node.chat("m", [dict(role="system", content="You write code."), user("Hi"), assistant(""), user("Fix my code.")], max_tokens=2)
    assert status == 200, a
    return a["kestrel"]["version"] == replaced, f"a new conversation was answered by {a['kestrel']}"


main(check)
