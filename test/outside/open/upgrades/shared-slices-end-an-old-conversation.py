#!/usr/bin/env python3
"""The second version of a model shares most slices with the first. Its file is gone, the first one's is in place, and a third version needs room.
With no `discard`, and after a restart of `host`, a chat with the second version must still get its slices (B7, D18).

In the control, the first version's file is gone too."""
import os
import time
from lib import CONTROL, ROOT, main, need, say, wait
from kit import Operator, member, small, told


def scenario():
    op, first, second = Operator(), small("first", 1), f"{ROOT}/second.gguf"
    weights = bytearray(open(first, "rb").read())
    weights[-100] ^= 1
    open(second, "wb").write(weights)
    op.publish(first)
    op.host("--new-swarm")
    donors = [member(f"donor{i}", op.do("enrol", f"donor{i}").stdout.strip()).donate(f"{len(weights) * 11 // 10}B") for i in range(3)]
    op.await_copies()
    op.publish(second)
    time.sleep(3)
    op.await_copies()
    version, chatter = op.listed()["m"], member("chatter", op.invite)
    chatter.do("run", "m", "hello", "--max-tokens", "1", "--no-fill", *chatter.listen)
    had = set.union(*(d.slices() for d in donors))
    for path in [second] + [first] * CONTROL:
        os.remove(path)
    time.sleep(3)
    say("publish:", op.publish(small("third", 3)).stderr)
    wait(lambda: op.least() >= 3, 30)
    op.stop()
    op.host()
    need(lambda: op.status().get("ready"), 90, "the tracker to catch up")
    left = len(had & set.union(*(d.slices() for d in donors)))
    chat = chatter.chat(f"m@{version}", "--patience", "20s", prompt="something else, and longer", tokens=200)
    return chat.returncode, f"donors have {left} of the {len(had)} earlier slices; a chat with the second version gives {told(chat)}"


main(scenario)
