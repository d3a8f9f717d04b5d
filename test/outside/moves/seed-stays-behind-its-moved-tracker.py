#!/usr/bin/env python3
"""The seed is listed beside its tracker, and follows it to a new address (stand-ins.md, and the note of `trackers --add`).

`tracker` and `seed` run as two commands on one machine, and the seed was once started with --advertise, as the guide says for a swarm that an older version made. The tracker
then gets a new address. The seed stays listed at the old one. --control never gives --advertise."""
from lib import *


def test():
    op, seed = Machine("op"), Machine("op")
    op.init()
    op.do("publish", generate("v1.gguf"), "--name", "m", "--no-profile")
    op.start("tracker", "--new-swarm")
    seed.port = op.port
    seed.start("seed", *(() if CONTROL else ("--advertise", f"127.0.0.1:{op.port + 1}")))
    seed.stop()
    op.stop()
    seed.port = op.port = port()
    op.do("trackers", "--add", f"{op.started['id']}@127.0.0.1:{op.port}")
    op.start("tracker")
    seed.start("seed")
    listed = list(op.signed()["seed_addrs"].values())
    return listed != [f"127.0.0.1:{op.port + 1}"], f"the seed listens on port {op.port + 1}, and is listed at {listed}"


main(test)
