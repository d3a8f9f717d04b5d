#!/usr/bin/env python3
"""An operator publishes a new version from the old one's path, and gives neither `withdraw` nor `discard`. Three donors have ample room.
A week later the old version must still be on all of them.

Each donor is stopped, and given the ages.json that 56a64e4b would have written after eight days. --control makes that six."""
import datetime
import glob
import json
import os

from lib import CONTROL, Swarm, generate, histogram, main, need, wait


def scenario() -> tuple[bool, str]:
    path = generate("model", 2, 60)
    swarm = Swarm(m=path).start()
    donors = [swarm.member(f"d{i}").donate("1GB") for i in range(3)]
    need(lambda: swarm.least("m") >= 3, 120, "three copies")
    old = set.union(*(d.slices() for d in donors))
    version = donors[0].catalogue("donor")["models"][0]["manifest"]
    os.rename(generate("next", 2, 60, 2), path)
    swarm.operator.do("publish", path, "--name", "m", "--no-profile")
    need(lambda: all(len(d.slices() - old) >= 120 for d in donors), 120, "copies of the new version")
    for d in donors:
        d.stop()
        ages = {"at": datetime.datetime.now(datetime.timezone.utc).isoformat(), "ages_ns": {version: (6 if CONTROL else 8) * 86400 * 10**9}}
        with open(glob.glob(f"{d.dir}/donor/swarms/*")[0] + "/ages.json", "w") as file:
            json.dump(ages, file)
        d.donate("1GB")
    wait(lambda: not any(d.slices() & old for d in donors), 20)
    left = histogram(donors, old)
    return set(left) != {3}, f"the replaced version's slices by copies: {left}"


main(scenario)
