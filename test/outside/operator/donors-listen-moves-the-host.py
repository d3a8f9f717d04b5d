#!/usr/bin/env python3
"""`config listen`, which the donors' guide gives, moves the tracker and seed of the same data folder at their next start.
With --share it signs the new port over the link's. --control leaves the setting out."""
from lib import *


def scenario():
    model, op, other = generate("m", 2, 8), Node("operator"), Node("other")
    op.do("init", f"127.0.0.1:{op.port}")
    op.do("publish", model, "--name", "m", "--no-profile")
    invite = op.do("invite").stdout.strip()
    verb = ["share"] if "--share" in sys.argv else ["host", "--new-swarm"]
    op.start(*verb)
    if chat(Node("first", invite), "m").stdout != reference(model):
        raise SetUp("the first chat failed")
    if not CONTROL:
        op.do("config", "listen", f":{other.port}")
    op.stop()
    op.start(*verb)
    got = chat(Node("second", invite), "m")
    down = got.stdout != reference(model)
    return down, f"after a restart of {verb[0]}, /healthz gives {op.healthz()}, and a chat with the invite " + (f"fails: {last(got.stderr)}" if down else "works")


main(scenario)
