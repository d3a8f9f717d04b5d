#!/usr/bin/env python3
"""A donor never notices that a slice's file was written to, if that happens within 20 s of the slice's arrival. The copy goes on counting.

Promise (D12, D3): a donor notices within 20 s a file that has gone or been written to.
Cause: WatchFiles (internal/store/check.go) compares a file's time only with the one that it saw in its last pass. For a file that it sees
for the first time, it takes whatever time it finds, and not the one from when the slice was verified.
A tracker's audit hits the damage now and then, so one clean run proves little. --control does the same damage after the donors' next pass."""
import time
from lib import *


def scenario():
    swarm = Swarm(m=generate("m", 8, 50, 1)).start()
    began = time.time()
    donors = [swarm.member(f"d{i}").donate("50MB") for i in range(3)]
    need(lambda: swarm.least("m") >= 3, 16, "three copies")
    if CONTROL:
        time.sleep(25 - (time.time() - began))
    swarm.seed.kill()
    name = max(donors[0].slices(), key=lambda n: int(n.split("-")[1]))
    for d in donors:
        with open(f"{d.dir}/donor/slices/{name}", "r+b") as f:
            f.write(b"rot!")
    noticed = wait(lambda: swarm.least("m") < 3, 45, 1)
    say(swarm.brief())
    return not noticed, "status saw the damage" if noticed else "45 s after all three files of a slice were written to, status still shows three copies"


main(scenario)
