#!/usr/bin/env python3
"""A donor has the last copies of a withdrawn model, and is fetching a new model from a slow seed. Its owner forces `disk` down to a size that still
holds all of the last copies.

Control: the fetching has ended."""
import glob
import os
import time
from lib import CONTROL, Swarm, generate, main, need
from kits.proofs import donors_of, size


def scenario():
    old = generate("old", 4, 16, 1, "--slice", "500kB")
    swarm = Swarm(old=old).start()
    donor, = donors_of(swarm, 1, "200MB")
    need(lambda: swarm.least("old") == 1, 90, "a whole copy")
    last_copies = donor.slices()
    swarm.operator.do("withdraw", "old")
    os.remove(old)
    if not CONTROL:
        donor.do("config", "max-download", "2Mbit")
    swarm.publish("m", generate("m", 2, 8, 2, "--slice", "4MB"))
    if CONTROL:
        need(lambda: swarm.least("m") == 1, 90, "a copy of the new model")
    else:
        need(lambda: glob.glob(f"{donor.dir}/donor/slices/*.part"), 30, "the fetching to begin")
    time.sleep(5)
    donor.do("config", "disk", str(size(last_copies) + 1_000_000), "--delete-last-copies")
    lost, parts = last_copies - donor.slices(), glob.glob(f"{donor.dir}/donor/slices/*.part")
    return lost, f"the donor deleted {len(lost)} of the swarm's {len(last_copies)} last copies, and kept {len(parts)} unfinished downloads from the seed"


main(scenario)
