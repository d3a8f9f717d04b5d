#!/usr/bin/env python3
"""Two trusted donors have a model whose file the seed has lost. The first also has a model that the seed serves. The second dies, and the first's
owner at once forces `disk` down to a size that still holds all of the last copies.

Control: the second donor stays up."""
import os
import time
from lib import CONTROL, Swarm, generate, main, need
from kits.proofs import donors_of, held, size


def scenario():
    gone = generate("gone", 4, 25, 1)
    swarm = Swarm(gone=gone).start()
    donor, other = donors_of(swarm, 2, "50MB")
    need(lambda: swarm.least("gone") == 2, 90, "two copies")
    last_copies = donor.slices()
    other.do("config", "disk", str(size(last_copies)))
    swarm.publish("m", generate("m", 4, 25, 2))
    need(lambda: swarm.least("m") >= 1, 90, "a copy of the second model")
    spare = donor.slices() - last_copies
    swarm.operator.do("enrol", "--everyone")
    swarm.seed.stop()
    os.remove(gone)
    swarm.start_seed()
    need(lambda: donor.catalogue("donor") == swarm.operator.catalogue("operator"), 30, "the donor to hear of the enrolment")
    time.sleep(5)
    if not CONTROL:
        other.kill()
    donor.do("config", "disk", str(size(last_copies) + size(spare) // 4), "--delete-last-copies")
    lost = last_copies - held([donor] + [other] * CONTROL)
    pull = swarm.member("newcomer").do("pull", "gone", "--all", "--patience", "8s", check=False)
    return lost, (f"the donor deleted {len(lost)} last copies, and kept {len(spare & donor.slices())} slices that the seed has; "
                  f"a newcomer's pull exits {pull.returncode}")


main(scenario)
