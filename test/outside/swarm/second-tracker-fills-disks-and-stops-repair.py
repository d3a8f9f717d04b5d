#!/usr/bin/env python3
"""A lying tracker that no donor follows fills every disk with needless copies, and so stops the honest tracker's repair for good.

Promise (D20): a lying tracker, by itself, cannot stop repair or placement beside an honest tracker.
Cause: a donor takes any order that is called a repair from any tracker, until its disk is full (takeOrders and takeSpareRoom in
internal/peer/trackerclient/donor.go), however many copies the slice has. Until the operator says whom to trust, nothing evicts them.
The liar lies for 20 s, and is then removed from the swarm.
--control has the second tracker tell no lie."""
import time
from lib import *
from liar import start_liar


def scenario():
    first, second = generate("first", 4, 25, 1, "--dense", "40kB"), generate("second", 2, 20, 2, "--dense", "40kB")
    swarm = Swarm(first=first, second=second)
    swarm.start()
    liar = start_liar(swarm)
    donors = [swarm.member(f"d{i}").donate(int(os.path.getsize(first) * 0.9)) for i in range(7)]
    safe = lambda: min(swarm.least("first"), swarm.least("second")) >= 3
    need(safe, 60, "three copies")
    time.sleep(5)
    say("before:", swarm.brief())
    if not CONTROL:
        open(f"{ROOT}/lies", "w").close()
    time.sleep(20)
    liar.kill()
    swarm.operator.do("trackers", "--remove", liar.id)
    say("after the lies:", swarm.brief())
    victim = donors.pop()
    names = victim.slices()
    victim.kill()
    began = time.time()
    repaired = wait(lambda: min(copies(donors, names).values()) >= 3, 70)
    say("after a death:", swarm.brief())
    short = sum(n < 3 for n in copies(donors, names).values())
    return not repaired, f"{time.time() - began:.0f} s after one donor of seven died, {short} slices had under three copies"


main(scenario)
