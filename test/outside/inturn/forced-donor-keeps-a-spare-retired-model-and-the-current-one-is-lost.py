"""The seed is dead. One trusted donor has a withdrawn model and the current one. Another has only the withdrawn one, and is never
forced. Two more have only the current one. The first is forced to a size that holds one model, and then those two to a fifth of one.

Control: the first donor is not forced."""
import time
from lib import CONTROL, Swarm, histogram, main, need
from kits.shrinking import donor, force, size, small, withdraw


def scenario():
    swarm = Swarm(old=small("old", 1)).start("--unpaced")
    donors = [donor(swarm, i) for i in range(2)]
    swarm.operator.do("enrol", "--everyone")
    need(lambda: swarm.least("old") == 2, 90, "the first model's copies")
    old = donors[0].slices()
    donors[1].do("config", "no-idle-fetch", "true")
    time.sleep(1)
    swarm.publish("new", small("new", 2))
    withdraw(swarm, donors, "old")
    donors += [donor(swarm, i) for i in (2, 3)]
    need(lambda: swarm.least("new") == 3, 90, "the second model's copies")
    new = donors[0].slices() - old
    swarm.seed.kill()
    if not CONTROL:
        force([(donors[0], size(old | new) * 0.55)])
    force([(d, size(old | new) * 0.1) for d in donors[2:]], apart=1)
    return 0 in histogram(donors, old | new), f"slices by copies: {histogram(donors, new)} of the current model, and {histogram(donors, old)} of the withdrawn one"


main(scenario)
