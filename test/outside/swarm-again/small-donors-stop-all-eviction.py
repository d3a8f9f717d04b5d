#!/usr/bin/env python3
"""Two small donors in other networks join a trusted swarm that is all in one. A second model then stays without copies for good, beside
slices of the first that are on six disks.

Promise (A8, D6): donor space goes to the least-replicated slices first.
Cause: with three networks, witnessesFor (internal/tracker/placement/evict.go) takes only two witnesses from one network, so no copy there can
be evicted, however many there are. The last-resort copy of crowd.go evicts nothing either.
--control leaves the two small donors out."""
import time
from lib import *


def scenario():
    first, second = generate("first", 4, 20, 1, "--dense", "40kB"), generate("second", 2, 20, 2, "--dense", "40kB")
    swarm = Swarm(first=first)
    swarm.operator.do("enrol", "--everyone")
    swarm.start("--unpaced")
    campus = [swarm.member(f"campus{i}", ip=f"127.9.10.{i + 1}").donate(int(os.path.getsize(first) * 1.02)) for i in range(6)]
    need(lambda: swarm.least("first") >= 5, 60, "five copies")
    homes = [swarm.member(f"home{i}", ip=f"127.9.{i + 1}.1").donate("100kB") for i in range(0 if CONTROL else 2)]
    need(lambda: swarm.status()["donors"] == 6 + len(homes), 60, "the small donors")
    time.sleep(3)
    names = set().union(*(d.slices() for d in campus))
    swarm.publish("second", second)
    need(lambda: swarm.model("second")["slices"] > 0, 30, "the second model")
    began = time.time()
    placed = wait(lambda: swarm.least("second") >= 2, 75)
    say("files of the first model:", histogram(campus + homes, names), swarm.brief())
    return not placed, f"{time.time() - began:.0f} s after it was published, the second model's slices by copies were {swarm.model('second')['by_copies']}"


main(scenario)
