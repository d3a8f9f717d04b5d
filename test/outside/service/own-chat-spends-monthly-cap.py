#!/usr/bin/env python3
"""The owner of a `share` pulls their own 8 MB model over loopback under a monthly cap of 12 MB. No byte leaves the machine, each is counted twice, and the swarm
is off until next month. --control pulls nothing."""
from lib import *


def test():
    op, friend = Machine("op"), Machine("friend")
    op.do("config", "monthly-cap", "12MB")
    file = generate("m.gguf", slice="500kB")
    link = share(op, file, "--no-profile")
    if not CONTROL:
        op.attempt("pull", "--all", "m", "--patience", "5s")
    time.sleep(12)
    counted = json.loads(op.do("config", "--json"))["traffic"]
    problems = op.health()
    return any("paused" in p for p in problems or []), f"the model has {os.path.getsize(file)} bytes; the count is {counted}; /healthz: {problems}"


main(test)
