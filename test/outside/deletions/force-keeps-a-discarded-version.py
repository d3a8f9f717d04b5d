#!/usr/bin/env python3
"""A donor has a model's current version, and the one before, which the operator has discarded. The server, with tracker and seed, is lost. The
donor's owner forces `disk` down to a size that still holds all of the current version.

Control: only the seed is lost."""
import time
from lib import CONTROL, Swarm, generate, main, need
from kits.proofs import donors_of, size


def scenario():
    swarm = Swarm(m=generate("old", 4, 25, 1)).start()
    donor, = donors_of(swarm, 1, "50MB")
    need(lambda: swarm.least("m") == 1, 90, "a whole copy")
    old = donor.slices()
    swarm.publish("m", generate("new", 4, 25, 2))
    need(lambda: donor.slices() - old and swarm.least("m") == 1, 90, "a copy of the new version")
    current = donor.slices() - old
    swarm.operator.do("discard")
    need(lambda: donor.catalogue("donor") == swarm.operator.catalogue("operator"), 30, "the donor to hear of the discard")
    time.sleep(3)
    swarm.seed.stop()
    if not CONTROL:
        swarm.tracker.stop()
    time.sleep(3)

    donor.do("config", "disk", str(size(current) * 11 // 10), "--delete-last-copies")
    lost = current - donor.slices()
    return lost, (f"the donor deleted {len(lost)} of the current version's {len(current)} last copies, and kept {len(old & donor.slices())} of the "
                  f"{len(old)} discarded slices")


main(scenario)
