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
    need(lambda: swarm.least("m") >= 4 and swarm.status()["at_rest"], 90, "four copies")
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
            d.donate(cap + 50000)  # A donor needs room for a trial slice, or it counts only after ten minutes.
        need(lambda: swarm.status()["donors"] == 8 and swarm.least("m") >= 3, 60, "all donors to count in the new swarm")
    # The tracker leaves a little of each disk free, which is sometimes enough for the whole repair. So the owners take that back.
    held = {d: sum(int(name.split("-")[1]) for name in d.slices()) for d in donors}
    for d in donors:
        d.do("config", "disk", str(held[d]))
    dead = max(itertools.combinations(donors, 2), key=lambda two: sum(k < 3 for k in copies(set(donors) - set(two), names).values()))
    for d in dead:
        d.kill()
        donors.remove(d)
    if min(copies(donors, names).values()) >= 3 or sum(held[d] for d in donors) < 3 * os.path.getsize(model):
        raise SetUp(f"no slice needs repair, or there is no room for it: {histogram(donors, names)}")
    repaired = wait(lambda: min(copies(donors, names).values()) >= 3, 70)
    return not repaired, f"two of eight donors died; slices by copies {histogram(donors, names)}; {swarm.brief()}"


main(scenario)
