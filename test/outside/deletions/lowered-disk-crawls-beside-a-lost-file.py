#!/usr/bin/env python3
"""A donor has two listed models. The file of one is deleted on the seed's machine, and the seed has noticed. The donor's owner lowers `disk`, by
less than the other model takes, all of which the seed can prove.

Control: the file stays."""
import os
import time
from lib import CONTROL, Swarm, generate, main, need, say, wait
from kits.proofs import donors_of, size


def scenario():
    gone = generate("gone", 4, 25, 1)
    swarm = Swarm(gone=gone, m=generate("m", 4, 25, 2)).start()
    donor, = donors_of(swarm, 1, "50MB")
    need(lambda: swarm.least("gone") == 1 and swarm.least("m") == 1, 90, "a copy of each model")
    if not CONTROL:
        os.remove(gone)
        need(swarm.seed.problems, 90, "the seed to notice")

    cap, began = size(donor.slices()) * 5 // 8, time.time()
    donor.do("config", "disk", str(cap))
    within = wait(lambda: say(len(donor.slices()), "slices") or size(donor.slices()) <= cap, 75, 5)
    return not within, f"after {time.time() - began:.0f} s the donor stores {size(donor.slices())} bytes under a cap of {cap}"


main(scenario)
