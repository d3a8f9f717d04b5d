#!/usr/bin/env python3
"""A lying tracker that donors follow has a withdrawn model's last copies deleted, by ordering spare copies of a model that has enough.

Promise (D20, D18): a lying tracker, by itself, cannot have a last copy deleted; a withdrawn model makes way only for another slice's three copies.
Cause: a donor checks that an order leaves a withdrawn model alone only if it comes from a tracker that it does not follow (takeOrders in
internal/peer/trackerclient/donor.go). The leader's orders, even those that it marks as spare copies, displace it (makeRoom in internal/store/room.go).
The liar leads because the honest tracker is down for a while. --control has it tell no lie."""
import time
from lib import *
from liar import start_liar


def scenario():
    first, old = generate("first", 4, 25, 1, "--dense", "40kB"), generate("old", 2, 20, 2, "--dense", "40kB")
    swarm = Swarm(old=old).start()
    swarm.operator.do("enrol", "--everyone")  # Otherwise no donor is a witness.
    start_liar(swarm)
    small = [swarm.member(f"small{i}").donate(int(os.path.getsize(old) * 1.05)) for i in range(3)]
    need(lambda: swarm.least("old") >= 3, 60, "three copies of the old model")
    names = small[0].slices()
    for d in small:
        d.do("config", "no-idle-fetch", "true")  # They take nothing while the other model gets its copies.
    os.remove(old)  # Otherwise the seed has a copy too.
    swarm.operator.do("withdraw", "old")
    swarm.publish("first", first)
    large = [swarm.member(f"large{i}").donate(os.path.getsize(first) * 4) for i in range(3)]
    need(lambda: swarm.least("first") >= 3, 60, "three copies of the listed model")
    for d in small:
        d.do("config", "--unset", "no-idle-fetch")
    time.sleep(3)
    before = copies(small + large, names)
    say("before:", histogram(small + large, names), swarm.brief())
    swarm.tracker.kill()
    if not CONTROL:
        with open(f"{ROOT}/lies", "w") as f:
            f.write("extra")
    time.sleep(45)
    after = copies(small + large, names)
    say("after:", histogram(small + large, names), swarm.brief())
    lost = sum(before[n] > 0 and after[n] == 0 for n in names)
    return lost, f"{lost} of the withdrawn model's {len(names)} slices lost every copy"


main(scenario)
