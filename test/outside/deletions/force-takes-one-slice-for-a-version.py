#!/usr/bin/env python3
"""A donor has a withdrawn model and a listed one. The seed has both files, but one slice of the withdrawn model is damaged there, so the donor's
copy is the last. While the tracker is down, the donor's owner forces `disk` down to a size that holds over fifty slices.

Control: the tracker stays up."""
import time
from lib import CONTROL, Swarm, generate, main, need
from kits.proofs import donors_of, size


def scenario():
    old = generate("old", 4, 25, 1)
    swarm = Swarm(old=old).start()
    donor, = donors_of(swarm, 1, "50MB")
    need(lambda: swarm.least("old") == 1, 90, "a whole copy")
    retired = donor.slices()
    swarm.operator.do("withdraw", "old")
    swarm.publish("m", generate("m", 4, 25, 2))
    need(lambda: swarm.least("m") == 1, 90, "a copy of the second model")
    listed = donor.slices() - retired
    last_copy = min(retired)
    piece = open(f"{donor.dir}/donor/slices/{last_copy}", "rb").read(1064)[1000:]
    with open(old, "r+b") as f:
        f.seek(f.read().index(piece))
        f.write(bytes(byte ^ 255 for byte in piece))
    if not CONTROL:
        swarm.tracker.stop()
    time.sleep(3)

    donor.do("config", "disk", str(size(listed) // 2), "--delete-last-copies")
    lost = last_copy not in donor.slices()
    return lost, f"the donor {'deleted' if lost else 'kept'} the one last copy, and kept {len(listed & donor.slices())} slices that the seed has"


main(scenario)
