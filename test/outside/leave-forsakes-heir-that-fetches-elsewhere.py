#!/usr/bin/env python3
"""`leave` deletes its copies after 90 s, while a slow heir is still fetching them from the other holders.

Promise (D17): leave hands on the slices that would have too few copies.
Cause: a leaver judged progress only by the bytes that it sent itself. Its uplink is so slow here that the heir prefers the others.
--control gives the heir a fast link."""
import time
from lib import *


def scenario():
    swarm = Swarm(m=generate("m", 1, 8, 1, "--slice", "1MB", "--dense", "1MB")).start()
    donors = [swarm.member(f"d{i}", ip=f"127.9.{i + 1}.1").donate("50MB") for i in range(3)]
    need(lambda: swarm.least("m") >= 3, 60, "three copies")
    donors[0].do("config", "max-upload", "8kbit")
    names, began = donors[0].slices(), time.time()
    heir = swarm.member("heir", ip="127.9.9.1").donate("50MB", "--max-download", "100Mbit" if CONTROL else "400kbit")
    time.sleep(2)
    done = donors[0].do("leave", check=False, timeout=600)
    short = sum(n < 3 for n in copies(donors + [heir], names).values())
    say((done.stdout + done.stderr)[-300:], swarm.brief())
    return short, f"leave exited {done.returncode} after {time.time() - began:.0f} s, and {short} of {len(names)} slices were then on fewer than three disks"


main(scenario)
