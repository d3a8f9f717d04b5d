#!/usr/bin/env python3
"""A new model's first three copies delete a withdrawn model's last copies, although other donors have room for all of them ten times over.

Promise (D18): donors keep a withdrawn or replaced model for a week, unless another slice needs the room for its three copies.
Cause: chooseRoom (internal/tracker/placement/taker.go) sets `displaces` for every copy below the floor, and worth() takes a withdrawn
model's room for empty room. So a full donor is as good a choice as an empty one. Nothing tries the room that is really free first.
--control leaves the first model listed."""
import time
from lib import *


def scenario():
    old, new = generate("old", 4, 20, 1), generate("new", 6, 30, 2)
    size = os.path.getsize(old)
    swarm = Swarm(old=old).start()
    small = [swarm.member(f"small{i}").donate(int(size * 1.05)) for i in range(3)]
    need(lambda: swarm.least("old") >= 3, 60, "three copies of the first model")
    names = small[0].slices()
    if not CONTROL:
        swarm.operator.do("withdraw", "old")
    # A third model lets the large donors pass their trial before the new model comes.
    swarm.publish("tiny", generate("tiny", 1, 4, 3, "--dense", "20kB"))
    large = [swarm.member(f"large{i}").donate(size * 25) for i in range(3)]
    need(lambda: swarm.status()["donors"] == 6 and swarm.least("tiny") >= 3, 60, "six donors")
    time.sleep(3)
    before = copies(small + large, names)
    say("before:", histogram(small + large, names), swarm.brief())
    swarm.publish("new", new)
    need(lambda: swarm.least("new") >= 3, 60, "three copies of the new model")
    time.sleep(3)
    after = copies(small + large, names)
    say("after:", histogram(small + large, names), swarm.brief())
    lost = sum(before[n] > 0 and after[n] == 0 for n in names)
    return lost, f"{lost} of the first model's {len(names)} slices lost every copy, while three donors each had room for ten copies of the new model"


main(scenario)
