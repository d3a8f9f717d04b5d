#!/usr/bin/env python3
"""In a swarm with the default settings, ten small donors hold three copies. A large donor joins, and takes a fourth of everything.
Three small donors die. No process is ever restarted, and the rest have room for 3.2 copies.

Control: the operator has run `kestrel enrol --everyone`."""
from lib import *


def scenario():
    swarm = Swarm(m=generate("m", 4, 50)).start("--unpaced")
    if CONTROL:
        swarm.operator.do("enrol", "--everyone")
    size = need(lambda: swarm.model("m").get("bytes"), 30, "the model")
    donors = [swarm.member(f"d{i}").donate(int(0.32 * size)) for i in range(10)]
    need(lambda: swarm.least("m") >= 3, 90, "three copies")
    names = set().union(*(d.slices() for d in donors))
    large = swarm.member("large").donate(10 * size)
    need(lambda: large.slices() == names, 90, "the large donor's copies")
    time.sleep(3)
    say("before the deaths:", histogram(donors + [large], names))
    dead = max(itertools.combinations(donors, 3), key=lambda three: sum(k > 1 for k in copies(three, names).values()))
    for d in dead:
        d.kill()
    donors = [d for d in donors if d not in dead] + [large]
    began = time.time()
    repaired = wait(lambda: min(copies(donors, names).values()) >= 3, 70)
    return not repaired, f"{time.time() - began:.0f} s after the deaths, slices by copies on the disks: {histogram(donors, names)}; status: {swarm.brief()}"


main(scenario)
