#!/usr/bin/env python3
"""The tracker, the seed and the other donor stop answering, as when a donor's link is down. Its owner forces `disk` down to half.

Control: they answer."""
import signal
import time
from lib import CONTROL, Swarm, generate, last, main, need
from kits.proofs import donors_of, size


def scenario():
    swarm = Swarm(m=generate("m", 4, 16)).start()
    donor, other = donors_of(swarm, 2, "50MB")
    need(lambda: swarm.least("m") == 2, 90, "two copies")
    old = donor.slices()
    swarm.publish("m", generate("new", 4, 16, 2))
    need(lambda: len(donor.slices()) == 2 * len(old), 90, "the new version")
    if not CONTROL:
        for node in swarm.seed, swarm.tracker, other:
            node.signal(signal.SIGSTOP)
    cap, began = size(donor.slices()) // 2, time.time()
    forced = donor.do("config", "disk", str(cap), "--delete-last-copies", check=False)
    took, stored = time.time() - began, size(donor.slices())
    return took > 20 or stored > cap, f"it exits {forced.returncode} after {took:.0f} s, with {stored} bytes under a cap of {cap}: {last(forced.stderr)}"


main(scenario)
