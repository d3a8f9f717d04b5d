#!/usr/bin/env python3
"""`config disk SIZE --force` deletes a withdrawn model's last copies, although the donor could reach SIZE by deleting only slices that another donor has.

Promise (C13): lowering `disk` deletes the least needed copies. With --force a last copy may go, but those go last, as they do for a listed model.
Cause: Donor.Force (internal/peer/donor/shed.go) begins with Store.Trim, which takes obsolete slices in the order of a list and asks nobody.
--control leaves the model listed, with the seed stopped."""
from lib import *


def scenario():
    old = generate("old", 4, 30, 1, "--dense", "40kB")
    size = os.path.getsize(old)
    swarm = Swarm(old=old).start()
    big = swarm.member("big", ip="127.19.1.1").donate(int(size * 1.05))
    small = swarm.member("small", ip="127.19.2.1").donate(int(size * 0.6))
    need(lambda: swarm.least("old") >= 1 and swarm.status()["at_rest"], 90, "rest")
    names = big.slices() | small.slices()
    spare = len(big.slices() & small.slices())
    swarm.seed.stop() if CONTROL else swarm.operator.do("withdraw", "old")
    time.sleep(6)
    had = len(big.slices())
    big.do("config", "disk", str(int(size * 0.8)), "--force")
    need(lambda: len(big.slices()) <= had * 0.85, 60, "the donor to shrink")
    time.sleep(3)
    found = histogram([big, small], names)
    return 0 in found, f"it deleted {had - len(big.slices())} slices, and had {spare} to spare; slices by copies: {found}"


main(scenario)
