#!/usr/bin/env python3
"""A donor has two listed models. The file of one is deleted on the seed's machine, and the seed has noticed, so that the donor's copies of it are the
last. The donor's owner forces `disk` down to a size that still holds all of those.

Control: the seed is restarted first."""
import os
import time
from lib import CONTROL, Swarm, generate, main, need, say
from kits.proofs import donors_of, size


def scenario():
    gone = generate("gone", 4, 25, 1)
    swarm = Swarm(gone=gone).start()
    donor, = donors_of(swarm, 1, "50MB")
    need(lambda: swarm.least("gone") == 1, 90, "a whole copy")
    last_copies = donor.slices()
    swarm.publish("m", generate("m", 4, 25, 2))
    need(lambda: swarm.least("m") == 1, 90, "a copy of the second model")
    spare = donor.slices() - last_copies
    os.remove(gone)
    say("the seed reports:", need(swarm.seed.problems, 90, "the seed to notice"))
    if CONTROL:
        swarm.seed.stop()
        swarm.start_seed()
    time.sleep(15)

    cap = size(last_copies) + size(spare) // 4
    donor.do("config", "disk", str(cap), "--delete-last-copies")
    need(lambda: size(donor.slices()) <= cap, 90, "the donor to get under its cap")
    lost = last_copies - donor.slices()
    swarm.seed.stop()
    swarm.start_seed()
    pull = swarm.member("newcomer").do("pull", "gone", "--all", "--patience", "8s", check=False)
    return lost, (f"the donor deleted {len(lost)} of the swarm's {len(last_copies)} last copies, and kept {len(spare & donor.slices())} slices that the "
                  f"seed has; after the seed's restart a pull exits {pull.returncode}")


main(scenario)
