"""The seed is dead and the tracker is silent. An enrolled donor has the only copy of one model, and a copy of another, which two
unenrolled donors have too. Its owner forces a `disk` that holds all of the first.

Control: the tracker answers."""
import signal
import time
from lib import CONTROL, Swarm, generate, main, need


def donor(swarm, i, disk):
    return swarm.member(f"d{i}", ip=f"127.9.{i + 1}.1").donate(disk)


def size(names):
    return sum(int(name.split("-")[1]) for name in names)


def scenario():
    swarm = Swarm(common=generate("common", 4, 25, 1)).start("--unpaced")
    forced = donor(swarm, 0, "50MB")
    need(lambda: swarm.least("common") == 1, 90, "a copy")
    swarm.operator.do("enrol", "--present", "0.0.0.0/0")
    common = forced.slices()
    others = [donor(swarm, i, "50MB") for i in (1, 2)]
    need(lambda: all(d.slices() == common for d in others), 90, "two more copies")
    for d in others:
        d.do("config", "no-idle-fetch", "true")
    swarm.publish("rare", generate("rare", 4, 25, 2))
    need(lambda: swarm.least("rare") == 1, 90, "a copy of the rare model")
    time.sleep(5)  # The tracker must have audited the others.
    rare = forced.slices() - common
    swarm.seed.kill()
    if not CONTROL:
        swarm.tracker.signal(signal.SIGSTOP)

    done = forced.do("config", "disk", str(size(rare) + size(common) // 2), "--delete-last-copies")
    lost = rare.difference(*(d.slices() for d in [forced, *others]))
    return lost, f"{len(lost)} of {len(rare)} slices are on no disk, and the donor kept {len(common & forced.slices())} that two others have; it said {done.stderr!r}"


main(scenario)
