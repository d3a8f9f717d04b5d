#!/usr/bin/env python3
"""Where donors are trusted, a new model deletes a withdrawn model's last copies, while spare copies that could make way fill the disks.

Promise (D18): donors keep a withdrawn model for a week, unless another slice needs the room for its three copies.
Cause: mayDisplace (internal/tracker/placement/displace.go) looks only at empty room, and place() evicts a surplus copy only after
chooseRoom has found no retired model to displace. Trusted donors fill their empty room with spare copies, so at rest there is none.
--control leaves the model listed. The new model then gets its three copies from the surplus, which shows that the room was not needed."""
import time
from lib import *


def scenario():
    old, main_, new = generate("old", 2, 15, 1, "--dense", "40kB"), generate("main", 6, 30, 2, "--dense", "40kB"), generate("new", 4, 20, 3, "--dense", "40kB")
    swarm = Swarm(old=old)
    swarm.operator.do("enrol", "--everyone")
    swarm.start("--unpaced")
    total = os.path.getsize(old) + os.path.getsize(main_)
    donors = [swarm.member(f"d{i}", ip=f"127.9.{i + 1}.1").donate(int(total * 0.9)) for i in range(6)]
    need(lambda: swarm.least("old") >= 3, 60, "three copies")
    names = set().union(*(d.slices() for d in donors))
    swarm.publish("main", main_)
    need(lambda: swarm.least("main") >= 4, 60, "four copies")
    time.sleep(8)
    if not CONTROL:
        swarm.operator.do("withdraw", "old")
    time.sleep(5)
    say("before:", histogram(donors, names), swarm.brief())
    swarm.publish("new", new)
    need(lambda: swarm.least("new") >= 3, 90, "three copies of the new model")
    time.sleep(3)
    say("after:", histogram(donors, names), swarm.brief())
    lost = sum(n == 0 for n in copies(donors, names).values())
    return lost, f"{lost} of the first model's {len(names)} slices lost every copy, while every slice of another had at least {swarm.least('main')}"


main(scenario)
