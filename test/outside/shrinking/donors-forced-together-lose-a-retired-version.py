"""The seed is dead. Four trusted donors each have all of two models, one of which has been withdrawn. They are forced one second apart
to keep 27%, which leaves room for every slice.

Control: neither model is withdrawn."""
import time
from lib import CONTROL, Swarm, generate, histogram, main, need
from kit import await_catalogue, donor, force, size


def scenario():
    swarm = Swarm(old=generate("old", 4, 25, 1, "--dense", "21kB")).start("--unpaced")
    donors = [donor(swarm, i) for i in range(4)]
    swarm.operator.do("enrol", "--everyone")
    need(lambda: swarm.least("old") == 4, 90, "four copies")
    old = donors[0].slices()
    swarm.publish("new", generate("new", 4, 25, 2, "--dense", "21kB"))
    need(lambda: swarm.least("new") == 4, 90, "four copies of the second model")
    new = donors[0].slices() - old
    if not CONTROL:
        swarm.operator.do("withdraw", "old")
    await_catalogue(swarm, donors)
    time.sleep(3)
    swarm.seed.kill()

    force([(d, size(old | new) * 0.27) for d in donors], apart=1)
    return 0 in histogram(donors, old | new), f"slices by copies: {histogram(donors, old)} of the old model, and {histogram(donors, new)} of the new"


main(scenario)
