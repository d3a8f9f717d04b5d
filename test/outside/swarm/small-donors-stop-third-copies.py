#!/usr/bin/env python3
"""Two small donors in other networks join a swarm whose donors share one network. From then on no slice is repaired beyond two real copies.

Promise (A6, D4): after a donor dies, every slice gets back to at least three copies, if some donor has room. D7 says only that a third
copy in one network does not count, and not that it is never made where there is nowhere else to put it.
Cause: mayHold (internal/tracker/placement/taker.go) forbids a third copy in a network as soon as three networks have a donor, however
little room the other two have, and nothing falls back to it.
--control leaves the two small donors out."""
import time
from lib import *


def scenario():
    swarm = Swarm(m=generate("m", 4, 20, 1)).start()
    campus = [swarm.member(f"campus{i}", ip=f"127.9.10.{i + 1}").donate("50MB") for i in range(3)]
    need(lambda: swarm.least("m") >= 3, 60, "three copies")
    names = campus[0].slices()
    homes = [swarm.member(f"home{i}", ip=f"127.9.{i + 1}.1").donate("200kB") for i in range(0 if CONTROL else 2)]
    need(lambda: swarm.status()["donors"] == 3 + len(homes), 60, "the small donors")
    swarm.seed.kill()
    campus.pop().kill()
    campus += [swarm.member(f"campus{i}", ip=f"127.9.10.{i + 1}").donate("50MB") for i in range(3, 6)]
    began = time.time()
    repaired = wait(lambda: min(copies(campus + homes, names).values()) >= 3, 75)
    say(histogram(campus + homes, names), swarm.brief())
    short = sum(n < 3 for n in copies(campus + homes, names).values())
    return not repaired, f"{time.time() - began:.0f} s after a donor died, {short} of {len(names)} slices were on under three disks, beside three new donors with 50 MB each"


main(scenario)
