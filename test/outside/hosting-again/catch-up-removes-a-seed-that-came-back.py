#!/usr/bin/env python3
"""G15 and the guide say that catch-up joins a restored folder's changes with the swarm's, and that nothing is undone.

A second seed is removed, a backup is made, and the ban of its id is lifted, so that it lists itself again. The backup is restored, and one ban is signed before the server has heard
from the swarm. A plain `catch-up` then removes and bans the second seed, although only the swarm has changed it since the two parted.
draft.join in publish/catchup.go removes every seed that either side bans, and does not look at whether that ban is older than their common ancestor.
--control makes the backup after the seed has been added again."""
from lib import *


def test():
    op, mirror, donor = Machine("op"), Machine("mirror"), Machine("donor")
    invite = op.init()
    op.do("publish", generate("m.gguf"), "--name", "m", "--no-profile")
    op.start("host", "--new-swarm")
    donor.start("donate", "--disk", "10MB", "--join", invite)
    shutil.copytree(op.file("operator"), mirror.file("operator"))
    seed = mirror.start("seed").started["id"]
    await_heard(mirror, donor)
    mirror.stop()
    op.do("catch-up")
    op.do("seeds", "--remove", seed)
    if not CONTROL:
        back_up(op)
    op.do("ban", "--lift", seed)
    shutil.rmtree(mirror.file("operator"))
    shutil.copytree(op.file("operator"), mirror.file("operator"))
    need(mirror.start("seed").started["id"] == seed, "the second seed has changed its key")
    await_heard(mirror, donor)
    mirror.stop()
    op.do("catch-up")
    if CONTROL:
        back_up(op)
    op.do("ban", "198.51.100.0/24")
    await_heard(op, donor)
    need(seed in donor.heard("donor")["seeds"], "the seed was not added again")
    op.stop()

    restore(op)
    op.do("ban", "203.0.113.0/24")
    op.start("host")
    need(wait(lambda: any("behind" in p for p in op.health() or []), 60), "the server did not hear that it is behind")
    op.do("catch-up")
    await_heard(op, donor)
    got = donor.heard("donor")
    listed, banned = seed in got["seeds"], seed in got.get("access", {}).get("banned_peers", [])
    return not listed, f"after catch-up the second seed is {'listed' if listed else 'not listed'} and {'banned' if banned else 'not banned'}"


main(test)
