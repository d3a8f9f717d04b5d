#!/usr/bin/env python3
"""G8: a ban overtakes manifests when the tracker's line itself is slow, and no max-upload is set."""
import base64
import contextlib
import glob
import json
import time
from storm import lib


def knows(donor, word):
    return any(word in base64.b64decode(json.load(open(f))["payload"]).decode() for f in glob.glob(donor.dir + "/donor/**/catalog.json", recursive=True))


def script(world, control):
    host, member = lib.small_swarm(world, m=lib.synthetic(world, "m", "--layers 4 --experts 16 --slice 4kB"))
    big = lib.synthetic(world, "big", "--layers 60 --experts 250 --slice 4kB --seed 2")
    donors = [member(f"d{i}") for i in range(15)]
    for d in donors:
        d.start("donate", "--disk", "1MB")
    lib.wait_for("the catalogue", lambda: all(knows(d, '"m"') for d in donors), 30)
    time.sleep(10)
    if not control:
        lib.sh(f"tc -n {host.space} qdisc add dev up0 root tbf rate 2mbit burst 16kb latency 200ms")
    host.do("publish", big, "--name", "n", "--no-profile", check=True)
    time.sleep(4)
    host.do("ban", "198.51.100.0/24", check=True)
    began = time.time()
    with contextlib.suppress(lib.SetUp):
        lib.wait_for("the ban", lambda: all(knows(d, "198.51.100.0/24") for d in donors), 120)
    took = time.time() - began
    return took >= 10, f"the last donor had the ban after {took:.1f} s"


lib.main(script)
