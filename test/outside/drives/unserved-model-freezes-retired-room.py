#!/usr/bin/env python3
"""While the catalogue lists a model whose manifest nobody has, no donor deletes any spare copy of a retired model, so repair and lowered caps wait for the seed.

Promise (A6, D4, C13, D18, E4): three copies return and a lowered `disk` holds within a minute, without the seed; a withdrawn model's spare copies make way.
Cause: Donor.makeWay (internal/peer/donor/makeway.go) returns while Metadata.Missing() is not empty, and does not end its search, so the room is still offered
and shed (shed.go) still subtracts it. The operator publishes a new model while the seed is down, and then bans an address.
--control leaves out the new model."""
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
    if not CONTROL:
        swarm.publish("third", generate("third", 1, 4, 3, "--dense", "21kB"))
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
