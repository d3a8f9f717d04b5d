#!/usr/bin/env python3
"""Donors that are not enrolled delete a withdrawn model's last copies, only to make spare copies of a model that has its three.

Promise (D18): donors keep a withdrawn model for a week, unless another slice needs the room for its three copies, or the owner's limits do.
Cause: the uncounted donors are planned apart, and chooseRoom (internal/tracker/placement/taker.go) lets a copy displace a withdrawn
model when the slice has under three copies *in that pool*, although the pool has no floor and the enrolled donors have all three.
--control enrols the first three donors too."""
import time
from lib import *


def scenario():
    old, new = generate("old", 4, 20, 1), generate("new", 4, 20, 2)
    size = os.path.getsize(old)
    swarm = Swarm(old=old)
    swarm.start()
    early = [Node(f"early{i}", swarm.operator.do("invite", f"early{i}").stdout.strip()).donate(int(size * 1.1)) for i in range(3)]
    need(lambda: swarm.least("old") >= 3, 60, "three copies of the first model")
    names = early[0].slices()
    swarm.operator.do("withdraw", "old")
    for d in early:  # They are switched off for a while, so that the new donors are the first to get the new model.
        d.stop()
    swarm.publish("new", new)
    trusted = [Node(f"trusted{i}", swarm.operator.do("enrol", f"trusted{i}").stdout.strip()).donate(size * 3) for i in range(3)]
    for d in early * CONTROL:
        swarm.operator.do("enrol", d.name)
    need(lambda: swarm.least("new") >= 3, 60, "three copies of the new model")
    say("before:", histogram(early + trusted, names), swarm.brief())
    for d in early:
        d.donate(int(size * 1.1))
    least = 3
    for _ in range(30):
        time.sleep(1)
        least = min(least, swarm.least("new"))
    say("after:", histogram(early + trusted, names), swarm.brief())
    if least < 3:
        raise SetUp("the new model was short of copies meanwhile")
    lost = sum(n == 0 for n in copies(early + trusted, names).values())
    return lost, f"{lost} of the withdrawn model's {len(names)} slices lost every copy, while the other model had three counted copies throughout"


main(scenario)
