#!/usr/bin/env python3
"""Slices that find no room stop the repair of others, on a donor that has room to spare and already holds all the needier slices.
With --leave the same stall keeps `leave` waiting for as long as anybody downloads from the leaver.

Promise (A6, D4, D17): a slice that had three copies has them again within the bound, if there is a holder and room.
Cause: orderCopies and mayGrow (internal/tracker/placement/placement.go) serve no level above r.roomless, to save room for the needier
slices, even on donors where those can never go. `needed` (handover.go) sees that room, and so never releases the leaver.
--control withdraws the second model first."""
import shutil, time
from lib import *


def scenario():
    first, second = generate("first", 2, 20, 1, "--dense", "40kB"), generate("second", 6, 30, 2, "--dense", "40kB")
    swarm = Swarm(first=first).start()
    small = [swarm.member(f"small{i}", ip=f"127.9.{i + 1}.1").donate(int(os.path.getsize(first) * 1.01)) for i in range(2)]
    old = swarm.member("old", ip="127.9.3.1").donate("100MB")
    need(lambda: swarm.least("first") >= 3, 60, "three copies")
    names = old.slices()
    swarm.publish("second", second)
    need(lambda: swarm.least("second") >= 1, 60, "a copy of the second model")
    heir = swarm.member("heir", ip="127.9.4.1").donate("100MB")
    need(lambda: swarm.least("second") >= 2, 60, "two copies of the second model")
    time.sleep(3)
    say("before:", swarm.brief())
    if CONTROL:
        swarm.operator.do("withdraw", "second")
    began = time.time()
    if "--leave" in sys.argv:
        user, leave = swarm.member("user"), old.spawn("leave")
        while leave.poll() is None and time.time() - began < 150:
            shutil.rmtree(user.dir)
            user.do("pull", "first", "--all", check=False, timeout=60)
            time.sleep(5)
        say(swarm.brief())
        return leave.poll() is None, f"after {time.time() - began:.0f} s, leave " + ("was still waiting" if leave.poll() is None else f"had exited {leave.returncode}")
    old.kill()
    repaired = wait(lambda: min(copies(small + [heir], names).values()) >= 3, 75)
    say("after:", swarm.brief())
    short = sum(n < 3 for n in copies(small + [heir], names).values())
    return not repaired, f"{time.time() - began:.0f} s after a donor died, {short} of the first model's {len(names)} slices had two copies, beside a donor with over 90 MB free"


main(scenario)
