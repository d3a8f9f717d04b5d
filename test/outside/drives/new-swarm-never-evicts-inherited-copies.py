#!/usr/bin/env python3
"""After the operator has begun a new swarm with the same model, as the guide says for a stolen root key, no surplus copy can make way for a repair.

Promise (A6, D4): three copies return if some donor has a surplus copy.
Cause: evictWith (internal/peer/donor/evict.go) refuses every slice that an earlier swarm lists, for good, while the tracker counts those as surplus.
--control keeps the first swarm."""
from lib import *


def scenario():
    model = generate("m", 4, 30, 1, "--dense", "21kB")
    cap, swarm = int(os.path.getsize(model) * 0.57), Swarm(m=model)
    swarm.operator.do("enrol", "--everyone")
    swarm.start("--unpaced")
    donors = [swarm.member(f"d{i}", ip=f"127.26.{i + 1}.1").donate(cap) for i in range(8)]
    need(lambda: swarm.least("m") >= 4 and swarm.status()["at_rest"], 90, "full disks")
    names = set().union(*[d.slices() for d in donors])
    if not CONTROL:
        for node in [swarm.tracker, swarm.seed, *donors]:
            node.kill()
        shutil.move(f"{swarm.operator.dir}/operator", f"{ROOT}/old-operator")
        swarm.operator.do("init", f"127.0.0.1:{swarm.tracker.port}")
        swarm.publish("m", model)
        swarm.operator.do("enrol", "--everyone")
        invite = swarm.operator.do("invite").stdout.strip()
        swarm.start("--unpaced")
        for d in donors:
            d.command[-1] = invite
            d.donate(cap)
        need(lambda: swarm.status()["donors"] == 8 and swarm.least("m") >= 3, 60, "all donors to count in the new swarm")
    for _ in range(2):
        donors.pop().kill()
    repaired = wait(lambda: min(copies(donors, names).values()) >= 3, 70)
    return not repaired, f"two of eight donors died; slices by copies {histogram(donors, names)}; {swarm.brief()}"


main(scenario)
