#!/usr/bin/env python3
"""A donor has two models from a web server, which takes one down. The donor's downloads are limited to 2 Mbit/s. Its owner forces `disk` down to a
size that still holds all of the last copies.

Control: downloads are not limited."""
import time
from lib import CONTROL, Swarm, generate, main, need
from kits.proofs import Web, donors_of, publish_on_web, size


def scenario():
    files = {"/gone.gguf": generate("gone", 4, 16, 1), "/m.gguf": generate("m", 4, 16, 2, "--slice", "500kB")}
    Web("127.0.0.1", 8020, lambda path: files.get(path, (404, {})))
    swarm = Swarm()
    publish_on_web(swarm, "gone")
    swarm.start()
    donor, = donors_of(swarm, 1, "100MB")
    need(lambda: swarm.least("gone") == 1, 90, "a whole copy")
    last_copies = donor.slices()
    publish_on_web(swarm, "m")
    need(lambda: swarm.least("m") == 1, 90, "a copy of the second model")
    spare = donor.slices() - last_copies
    del files["/gone.gguf"]
    if not CONTROL:
        donor.do("config", "max-download", "2Mbit")
    began = time.time()
    donor.do("config", "disk", str(size(last_copies) + size(spare) // 4), "--delete-last-copies")
    lost = last_copies - donor.slices()
    return lost, (f"in {time.time() - began:.0f} s the donor deleted {len(lost)} of {len(last_copies)} last copies, and kept "
                  f"{len(spare & donor.slices())} slices that the web server has")


main(scenario)
