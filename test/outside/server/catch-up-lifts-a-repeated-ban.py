#!/usr/bin/env python3
"""The guide says of changes that were signed before a restored server had heard from the swarm: "catch-up joins your changes with the swarm's."

The backup has a ban, which the swarm has since lifted. On the restored server the operator bans that peer, and the command succeeds. `catch-up` lifts the ban again,
since the join compares only the two catalogues with the backup. --control leaves the ban out of the backup."""
from lib import *

NETWORK = "198.51.100.0/24"


def test():
    op, donor = Machine("op"), Machine("donor")
    invite = op.init()
    op.do("publish", generate("v1.gguf"), "--name", "m", "--no-profile")
    op.start("host", "--new-swarm")
    donor.start("donate", "--disk", "10MB", "--join", invite)
    if not CONTROL:
        op.do("ban", NETWORK)
    back_up(op)
    op.do("ban", NETWORK, "203.0.113.0/24")
    op.do("ban", "--lift", NETWORK)
    await_heard(op, donor)
    op.stop()
    restore(op)
    need(NETWORK in op.do("ban", NETWORK), "the ban was not made")
    op.start("host")
    need(wait(lambda: any("behind" in p for p in op.health()), 60), "the server did not notice that it is behind")
    op.do("catch-up")
    await_heard(op, donor)
    kept = NETWORK in donor.heard("donor").get("access", {}).get("banned_networks", [])
    return not kept, "after catch-up the ban that the operator made last is " + ("in force" if kept else "gone")


main(test)
