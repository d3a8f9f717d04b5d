#!/usr/bin/env python3
"""After `trackers --add` gives the operator's own tracker a new address, new invites still have the seed's old one. --control does not move."""
from lib import *


def scenario():
    model = generate("m", 2, 8)
    swarm = Swarm(m=model)
    op, ip = swarm.operator, "127.0.0.1" if CONTROL else "127.0.0.2"
    own = op.do("trackers").stdout.split()[0]
    op.do("trackers", "--add", f"{own}@{ip}:{swarm.tracker.port}")
    swarm.seed.listen[1] = f"{ip}:{swarm.tracker.port + 1}"
    swarm.start_seed()
    got = chat(Node("newcomer", op.do("invite").stdout.strip()), "m", patience="20s")
    failed = got.stdout != reference(model)
    return failed, "with the tracker down and the seed beside it up, a newcomer with the new invite " + (f"fails: {last(got.stderr)}" if failed else "chats")


main(scenario)
