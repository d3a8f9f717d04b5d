"""The seed is dead. A donor has the only copy of one model, and shares another with a second donor. Its owner forces a `disk` that
holds all of the first. Five seconds into the command the second donor, which has answered by then, is stopped for 25 s.

Control: the second donor keeps running."""
import time
from lib import CONTROL, SetUp, Swarm, generate, main, need
from kits.shrinking import await_catalogue, donor, size


def scenario():
    swarm = Swarm(common=generate("common", 4, 25, 1)).start("--unpaced")
    forced, other = donors = [donor(swarm, i) for i in range(2)]
    swarm.operator.do("enrol", "--everyone")
    need(lambda: swarm.least("common") == 2, 90, "two copies")
    common = forced.slices()
    other.do("config", "no-idle-fetch", "true")
    swarm.publish("rare", generate("rare", 4, 25, 2))
    need(lambda: swarm.least("rare") == 1, 90, "a copy of the rare model")
    await_catalogue(swarm, donors)
    rare = forced.slices() - common
    swarm.seed.kill()

    command = forced.spawn("config", "disk", str(size(rare) + size(common) // 4), "--delete-last-copies")
    time.sleep(5)
    if not CONTROL:
        other.stop()
        time.sleep(25)
        other.donate("200MB")
    if command.wait(200):
        raise SetUp("the forced command failed")
    lost = rare - forced.slices() - other.slices()
    return lost, f"{len(lost)} of {len(rare)} slices are on no disk, and the donor kept {len(forced.slices() & other.slices())} that the other has"


main(scenario)
