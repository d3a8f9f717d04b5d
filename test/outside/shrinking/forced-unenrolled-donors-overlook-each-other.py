"""The seed is dead. Four donors each have a whole model, and only one is enrolled. The other three are forced at one moment to keep
a third of it, and the enrolled one six seconds later. That leaves room for every slice.

Control: all four are enrolled."""
import time
from lib import CONTROL, SetUp, Swarm, generate, histogram, main, need
from kits.shrinking import await_catalogue, donor, size


def scenario():
    swarm = Swarm(m=generate("m", 4, 50, 1, "--dense", "21kB")).start("--unpaced")
    donors = [donor(swarm, i) for i in range(4)]
    need(lambda: swarm.least("m") == 4, 180, "four copies")
    swarm.operator.do("enrol", "--present", *[donors[3].id] * (not CONTROL))
    await_catalogue(swarm, donors)
    time.sleep(3)
    names = donors[0].slices()
    swarm.seed.kill()

    commands = []
    for d in donors:
        time.sleep(6 * (d is donors[3]))
        commands.append(d.spawn("config", "disk", str(size(names) // 3), "--delete-last-copies"))
    if any([c.wait(200) for c in commands]):
        raise SetUp("a forced command failed")
    after = histogram(donors, names)
    return 0 in after, f"afterwards, slices by copies: {after}"


main(scenario)
