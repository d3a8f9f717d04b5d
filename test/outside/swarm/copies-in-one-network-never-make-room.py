#!/usr/bin/env python3
"""Copies that do not count, because their network has two already, are never evicted. A new model stays short of copies for good.

Promise (A8, D6, D19): donor space goes to the slices with the fewest copies; where the operator has said whom to trust, surplus copies make way;
and status says how much disk is lacking.
Cause: every search for a surplus copy (internal/tracker/placement/evict.go) demands pool.Copies(s) > floor, and Copies counts two copies in a
network at most. So a slice with five copies in one network and one elsewhere has no surplus. Lack takes that room to be free, and asks for nothing.
--control puts the five donors in five networks."""
import time
from lib import *


def scenario():
    first, second = generate("first", 4, 20, 1), generate("second", 4, 20, 2)
    size = os.path.getsize(first)
    swarm = Swarm(first=first)
    swarm.operator.do("enrol", "--everyone")
    swarm.start()
    campus = [swarm.member(f"campus{i}", ip=f"127.9.{10 + i * CONTROL}.{i + 1}").donate(int(size * 1.1)) for i in range(5)]
    need(lambda: swarm.least("first") >= 5, 60, "five copies")
    homes = [swarm.member(f"home{i}", ip=f"127.9.{i + 1}.1").donate(int(size * 0.55)) for i in range(2)]
    need(lambda: swarm.status()["donors"] == 7 and swarm.least("first") >= 3, 60, "seven donors")
    time.sleep(3)
    say("before:", swarm.brief())
    names = campus[0].slices()
    swarm.publish("second", second)
    time.sleep(10)
    say("more disk is asked for:", swarm.brief())
    homes += [swarm.member(f"home{i}", ip=f"127.9.{i + 1}.1").donate(int(size * 0.65)) for i in (2, 3)]
    done = wait(lambda: swarm.least("second") >= 3 and swarm.least("first") >= 3, 75, 1)
    say("after:", swarm.brief(), "; files of the first model:", histogram(campus + homes, names))
    status = swarm.status()
    short = sum(m["at_risk"] for m in status["models"])
    return not done, f"{short} slices lack their three copies, and status asks for {status['lack']['bytes']} bytes more"


main(scenario)
