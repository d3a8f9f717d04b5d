#!/usr/bin/env python3
"""A first tracker that gives no orders keeps every new donor on probation, so an honest second tracker can repair nothing onto it.

Promise (D20, D4, D11): beside an honest tracker, a lying one cannot stop repair; one that orders nothing adds 20 s.
Cause: only a tracker that a donor follows gives it a trial (awaitingTrial in internal/tracker/placement/trial.go), a donor with no
slice is never audited, and rescue (rescue.go) orders only from established donors.
--control has the new donor join before the first tracker falls silent, with the same lie afterwards."""
import time
from lib import *
from liar import start_liar


def scenario():
    swarm = Swarm(m=generate("m", 2, 20, 1)).start()
    start_liar(swarm)
    # The honest tracker is listed again, so that it comes second.
    swarm.operator.do("trackers", "--remove", swarm.tracker.id)
    swarm.operator.do("trackers", "--add", f"{swarm.tracker.id}@127.0.0.1:{swarm.tracker.port}")
    swarm.invite = swarm.operator.do("invite").stdout.strip()
    donors = [swarm.member(f"d{i}").donate("50MB") for i in range(3)]
    need(lambda: swarm.least("m") >= 3, 60, "three copies")
    names, new = donors[0].slices(), swarm.member("new")
    if CONTROL:
        new.donate("100kB")
        need(lambda: swarm.status()["donors"] == 4, 60, "the new donor's trial")
    time.sleep(5)
    with open(f"{ROOT}/lies", "w") as f:
        f.write("silent")
    new.do("config", "disk", "50MB") if CONTROL else new.donate(None, "--disk", "50MB")
    donors.pop().kill()
    began = time.time()
    repaired = wait(lambda: min(copies(donors + [new], names).values()) >= 3, 120)
    say(swarm.brief())
    return not repaired, f"{time.time() - began:.0f} s after a donor died, the new donor had {len(new.slices())} of {len(names)} slices"


main(scenario)
