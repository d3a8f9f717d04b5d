#!/usr/bin/env python3
"""While a retired model fills the disks and one model arrives slowly, every other new model stays at one copy.

Promises (A8, D6, D18): each slice gets three copies, and a retired model makes way for them.
Cause: survey (internal/tracker/placement/need.go) takes a retired model's room off `affordable`, and mayGrow applies that figure
below the floor too. So no slice gets a second copy while any slice of any model still waits for its first from a slow origin.
--control does not publish the slow model."""
import time
from lib import *


def scenario():
    old, slow, quick = generate("old", 12, 40, 1, "--dense", "40kB"), generate("slow", 6, 40, 2, "--dense", "40kB"), generate("quick", 2, 15, 3, "--dense", "40kB")
    swarm = Swarm(old=old).start()
    donors = [swarm.member(f"d{i}", ip=f"127.9.{i + 1}.1").donate(int(os.path.getsize(old) * 0.85)) for i in range(4)]
    need(lambda: swarm.least("old") >= 3, 60, "three copies")
    swarm.operator.do("withdraw", "old")
    swarm.seed.stop()
    swarm.start_seed("--max-upload", "300kbit")
    swarm.publish("quick", web_server(quick, dict(gone=False))) if CONTROL else swarm.publish("slow", slow)
    if not CONTROL:
        time.sleep(5)
        swarm.publish("quick", web_server(quick, dict(gone=False)))
    need(lambda: swarm.least("quick") >= 1, 40, "a first copy of the quick model")
    began = time.time()
    wait(lambda: swarm.least("quick") >= 3, 60)
    say(swarm.brief())
    least = swarm.least("quick")
    return least < 3, f"{time.time() - began:.0f} s after its first copy, the quick model had {least}"


main(scenario)
