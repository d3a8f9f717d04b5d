#!/usr/bin/env python3
"""In the week after a model is replaced, repair on full disks takes several times its bound.

Promise (D5, D4): when the seed and a third of the donors die on unlimited links, every slice is on three disks within 30 s.
Cause: each repair now waits for a witness of the retired slice that it displaces (internal/peer/donor/makeway.go), and a witness proves only
10 slices a second to one network after the first 512 (readsPerS in internal/peer/audit/serve.go), however small they are.
--control runs `discard` first, so that the same slices are deleted with no witness."""
from lib import *


def scenario():
    shape = "--dense", "40kB", "--slice", "2kB"
    old, new = generate("old", 48, 250, 1, *shape), generate("new", 48, 250, 2, *shape)
    swarm = Swarm(m=old)
    swarm.operator.do("enrol", "--everyone")
    swarm.start("--unpaced")
    donors = [swarm.member(f"d{i}", ip=f"127.9.{i + 1}.1") for i in range(6)]
    for d in donors:
        tmpfs(d.dir, "2G")
        d.donate(int(os.path.getsize(old) * 1.3))
    need(lambda: swarm.least("m") >= 6, 240, "six copies")
    names = donors[0].slices()
    swarm.publish("m", new)
    time.sleep(5)
    need(lambda: swarm.least("m") >= 3, 400, "three copies of the new version")
    if CONTROL:
        swarm.operator.do("discard")
    time.sleep(60)  # The witnesses' allowances fill again.
    fresh = set().union(*[d.slices() for d in donors]) - names
    say("before:", swarm.brief(), "| retired:", histogram(donors, names))
    for n in (swarm.seed, donors.pop(), donors.pop()):
        n.kill()
    began = time.time()
    wait(lambda: min(copies(donors, fresh).values()) >= 3, 200, 2)
    took = time.time() - began
    return took > 30, f"the repair took {took:.0f} s; slices by copies {histogram(donors, fresh)}, and retired ones {histogram(donors, names)}"


main(scenario)
