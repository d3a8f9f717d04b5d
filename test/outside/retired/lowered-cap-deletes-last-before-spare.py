#!/usr/bin/env python3
"""Lowering `disk` a little deletes a withdrawn model's last copies, although the donor has plenty of its slices that other donors have too.

Promise (C13): lowering `disk` deletes the least needed copies, and keeps a slice with no other copy. A13 lets an owner delete a last copy
only with --force or --delete-replaced. D18 excepts the owner's limits if they need the room, and these need no last copy's.
Cause: trimObsolete (internal/peer/donor/shed.go) calls Store.Free, which takes obsolete slices in the order of a list and asks no witness.
--control leaves the model listed, with the seed stopped."""
from lib import *


def scenario():
    old = generate("old", 4, 30, 1, "--dense", "40kB")
    size = os.path.getsize(old)
    swarm = Swarm(old=old).start()
    if CONTROL:
        swarm.operator.do("enrol", "--everyone")  # Otherwise no donor is a witness.
    big = swarm.member("big", ip="127.9.1.1").donate(int(size * 1.05))
    small = swarm.member("small", ip="127.9.2.1").donate(int(size * 0.6))
    need(lambda: swarm.least("old") >= 1 and swarm.status()["at_rest"], 90, "rest")
    names = big.slices() | small.slices()
    spare = len(big.slices() & small.slices())
    say(f"the big donor has {len(big.slices())} slices, of which the other has {spare}")
    swarm.seed.stop() if CONTROL else swarm.operator.do("withdraw", "old")
    time.sleep(6)
    had = len(big.slices())
    big.do("config", "disk", str(int(size * 0.8)))
    need(lambda: len(big.slices()) <= had * 0.85, 60, "the donor to shrink")
    time.sleep(3)
    found = histogram([big, small], names)
    return 0 in found, f"it deleted {had - len(big.slices())} slices, and had {spare} to spare; slices by copies: {found}"


main(scenario)
