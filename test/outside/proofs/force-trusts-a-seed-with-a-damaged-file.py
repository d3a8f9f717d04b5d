#!/usr/bin/env python3
"""A donor has two listed models. Ten slices of one are damaged in the seed's file, so the donor's copies are the last. Its owner forces `disk`
down to a quarter, which still holds over fifty slices.

Control: the owner does not force it."""
import time
from lib import CONTROL, Swarm, generate, main, need
from kits.proofs import damage, donors_of, size


def scenario():
    path = generate("m", 4, 25, 1)
    swarm = Swarm(m=path).start()
    donor, = donors_of(swarm, 1, "50MB")
    need(lambda: swarm.least("m") == 1, 90, "a whole copy")
    last_copies = set(sorted(donor.slices())[-10:])
    swarm.publish("other", generate("other", 4, 25, 2))
    need(lambda: swarm.least("other") == 1, 90, "a copy of the second model")
    damage(path, donor, last_copies)
    time.sleep(10)
    cap = size(donor.slices()) // 4
    donor.do("config", "disk", str(cap), *["--delete-last-copies"] * (not CONTROL))
    need(lambda: size(donor.slices()) <= cap, 90, "the donor to get under its cap")
    lost = last_copies - donor.slices()
    pull = swarm.member("newcomer").do("pull", "m", "--all", "--patience", "8s", check=False)
    return lost, (f"the donor deleted {len(lost)} of 10 last copies, and kept {len(donor.slices() - last_copies)} slices that the seed has; "
                  f"a newcomer's pull exits {pull.returncode}")


main(scenario)
