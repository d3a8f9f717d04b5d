#!/usr/bin/env python3
"""A trusted swarm in one network, with two donors in others that are too small for most slices, deletes and fetches copies for ever.

Promise (D6, D8): copies are evicted only to make room for needier ones, so a swarm in which nothing changes comes to rest.
Cause: makeRoom and evict (internal/tracker/placement/evict.go) ask only mayHold, and not whether the needy slice could ever fit on
the donor. So a donor of 450 kB gives up its spare copy for a slice of 1 MB, and is then told to fetch that spare copy again.
--control leaves the two small donors out."""
import time
from lib import *


def scenario():
    a, b = generate("a", 2, 4, 1, "--slice", "1MB"), generate("b", 2, 4, 2, "--slice", "1MB")
    total = os.path.getsize(a) + os.path.getsize(b)
    swarm = Swarm(a=a)
    swarm.operator.do("enrol", "--everyone")
    swarm.start("--unpaced")
    donors = [swarm.member(f"campus{i}", ip=f"127.9.10.{i + 1}").donate(int(total * share)) for i, share in enumerate([.75, .6, .6, .75, .75, .75, .75])]
    need(lambda: swarm.least("a") >= 6, 60, "six copies")
    donors += [swarm.member(f"home{i}", ip=f"127.9.{i + 1}.1").donate(450000) for i in range(0 if CONTROL else 2)]
    need(lambda: swarm.status()["donors"] == len(donors), 60, "the small donors")
    swarm.publish("b", b)
    time.sleep(25)
    last, deleted, end = {d: d.slices() for d in donors}, collections.Counter(), time.time() + 20
    while time.time() < end:
        for d in donors:
            now = d.slices()
            deleted.update((d.name, name[:6], name.split("-")[1]) for name in last[d] - now)
            last[d] = now
        time.sleep(0.05)
    say(dict(deleted), swarm.brief())
    return max(deleted.values(), default=0) > 1 or deleted.total() > 5, f"from 25 s to 45 s after the last change, donors deleted {deleted.total()} files"


main(scenario)
