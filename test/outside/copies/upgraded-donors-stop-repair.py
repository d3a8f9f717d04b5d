#!/usr/bin/env python3
"""The tracker and the seed run the older Kestrel that $KESTREL_0C4D4D6 names, with nobody enrolled. The volunteers run this one. Two of eight die.

Control: the volunteers run the older one too."""
from lib import *
import lib


def scenario():
    new, lib.KESTREL = KESTREL, os.environ["KESTREL_0C4D4D6"]
    swarm = Swarm(m=generate("m", 4, 50)).start()
    disk = int(4.2 * need(lambda: swarm.model("m").get("bytes"), 30, "the model") / 8)
    if not CONTROL:
        lib.KESTREL = new
    donors = [swarm.member(f"d{i}").donate(disk) for i in range(8)]
    need(lambda: swarm.least("m") >= 3, 90, "three copies")
    time.sleep(20)
    names = set().union(*(d.slices() for d in donors))
    say("before:", swarm.brief())
    for _ in range(2):
        donors.pop().kill()
    began = time.time()
    repaired = wait(lambda: min(copies(donors, names).values()) >= 3, 90)
    return not repaired, f"{time.time() - began:.0f} s after the deaths, slices by copies on the disks: {histogram(donors, names)}; status: {swarm.brief()}"


main(scenario)
