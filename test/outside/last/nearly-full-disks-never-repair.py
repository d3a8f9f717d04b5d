#!/usr/bin/env python3
"""With the default settings, six donors that each give 0.63 of a model join one after another. The seed and one donor die, which leaves room for 3.15 copies.
Every slice must get back to three. It shows by chance, and $GAP is the number of seconds between joins. Control: the operator has run `kestrel enrol --everyone`."""
from concurrent.futures import ThreadPoolExecutor
from looplib import *


def attempt(swarm, number):
    if CONTROL:
        swarm.operator.do("enrol", "--everyone")
    disk = int(0.63 * need(lambda: swarm.model("m").get("bytes"), 30, "the model"))
    donors = []
    for i in range(6):
        donors.append(swarm.member(f"d{number}-{i}").donate(disk))
        time.sleep(number)
    if not wait(lambda: swarm.least("m") >= 3, 60):
        return f"never three copies: {swarm.brief()}"
    names = set().union(*(d.slices() for d in donors))
    swarm.seed.kill()
    donors.pop(0).kill()
    return None if wait(lambda: min(copies(donors, names).values()) >= 3, 45) else f"{histogram(donors, names)}"


def scenario():
    stuck = attempt(Swarm(m=generate("m", 4, 48)).start(), float(os.environ.get("GAP", 3)))
    return bool(stuck), f"45 s after the death, slices by copies: {stuck or 'all have three'}"


main(scenario)
