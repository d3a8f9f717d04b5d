#!/usr/bin/env python3
"""While nobody has the manifest of a withdrawn model's next version, no spare copy of the withdrawn one makes way, so repair and lowered caps wait for the seed.

Promise (A6, D4, C13; "Every other copy of a retired version is room"). Cause: mayBeInMissingVersion (internal/peer/donor/missing.go) has no time limit.
The operator withdraws a model, publishes a mended file under its name while the seed is down, and bans an address. --control gives the file another name."""
from lib import *


def scenario():
    live, old = generate("live", 2, 20, 1, "--dense", "21kB"), generate("old", 3, 30, 2, "--dense", "21kB")
    swarm = Swarm(old=old)
    swarm.operator.do("enrol", "--everyone")
    swarm.start("--unpaced")
    cap = os.path.getsize(old) + 100000
    donors = [swarm.member(f"d{i}", ip=f"127.25.{i + 1}.1").donate(cap) for i in range(7)]
    need(lambda: swarm.least("old") >= 6, 90, "six copies")
    retired = set().union(*[d.slices() for d in donors])
    swarm.operator.do("withdraw", "old")
    swarm.publish("live", live)
    need(lambda: swarm.least("live") >= 3 and swarm.status()["at_rest"], 90, "three copies")
    names = set().union(*[d.slices() for d in donors]) - retired
    swarm.seed.kill()
    swarm.publish("third" if CONTROL else "old", generate("third", 1, 4, 3, "--dense", "21kB"))
    swarm.operator.do("ban", "198.51.100.7")  # Any change that is announced takes the new model's entry with it.
    time.sleep(3)
    donors.sort(key=lambda d: len(d.slices() & names))
    donors.pop().kill()
    repaired = wait(lambda: min(copies(donors, names).values()) >= 3, 75)
    said = f"after a death the listed slices by copies are {histogram(donors, names)}, and the retired {histogram(donors, retired)}"
    used = lambda: sum(int(n.split("-")[1]) for n in donors[0].slices())
    donors[0].do("config", "disk", "1MB")
    shrunk = wait(lambda: used() <= 1000000, 75)
    return not (repaired and shrunk), f"{said}; a donor with a cap of 1 MB holds {used()} bytes; {swarm.brief()}"


main(scenario)
