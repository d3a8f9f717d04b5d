#!/usr/bin/env python3
"""Two trusted donors hold a web model of small slices. One has `max-upload 100kbit`, and the other lowers its `disk`.

Control: nobody is capped."""
import time
from lib import CONTROL, Swarm, generate, main, need, wait
from kits.proofs import Web, donors_of, publish_on_web


def scenario():
    path = generate("m", 4, 100)
    Web("127.0.0.1", 8020, lambda _: path)
    swarm = Swarm()
    swarm.operator.do("enrol", "--everyone")
    publish_on_web(swarm, "m")
    swarm.start()
    shrinker, capped = donors_of(swarm, 2, "100MB")
    need(lambda: swarm.least("m") == 2, 120, "two copies")
    if not CONTROL:
        capped.do("config", "max-upload", "100kbit")
    began = time.time()
    shrinker.do("config", "disk", "1MB", check=False)
    wait(lambda: len(shrinker.slices()) <= 50, 40)
    took = time.time() - began
    return took >= 40, f"after {took:.0f} s the donor has {len(shrinker.slices())} slices"


main(scenario)
