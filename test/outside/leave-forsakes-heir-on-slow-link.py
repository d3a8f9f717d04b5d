#!/usr/bin/env python3
"""`leave` deletes its copies while the only donor that can take them is still fetching them, over a slow link.

Promise (D17): leave hands on the slices that would have too few copies.
Cause: a repair is overdue after 8 s and half a second for each chunk. In needed (internal/tracker/placement/handover.go) an overdue
order is not incoming, and its donor is no heir either, since mayHold is false for a donor that has an order for the slice.
--control gives the new donor a fast link."""
import time
from lib import *


def scenario():
    swarm = Swarm(m=generate("m", 1, 4, 1, "--slice", "1MB", "--dense", "1MB")).start()
    donors = [swarm.member(f"d{i}", ip=f"127.9.{i + 1}.1").donate("50MB") for i in range(3)]
    need(lambda: swarm.least("m") >= 3, 60, "three copies")
    names, began = donors[0].slices(), time.time()
    heir = swarm.member("heir", ip="127.9.9.1").donate("50MB", "--max-download", "100Mbit" if CONTROL else "600kbit")
    time.sleep(2)
    done = donors[0].do("leave", check=False, timeout=200)
    short = sum(n < 3 for n in copies(donors + [heir], names).values())
    say((done.stdout + done.stderr)[-300:], swarm.brief())
    return short, f"leave exited {done.returncode} after {time.time() - began:.0f} s, and {short} of {len(names)} slices were then on fewer than three disks"


main(scenario)
