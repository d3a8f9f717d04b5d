#!/usr/bin/env python3
"""Once a replaced version has made way for its successor, a turn on it waits seconds for each small slice, though a donor in reach has it.

Promise (A7, B7): a slice arrives within seconds, and a conversation fetches its old version from the donors that still have it.
Likely cause: formerDonors (internal/tracker/index/former.go) names as whole every donor that once had the slice, and most have since deleted it.
--control replaces the model with a small one, so that few copies make way."""
from lib import *


def scenario():
    old, new = generate("old", 3, 30, 1, "--dense", "40kB", "--hot-share", "0.1"), generate("new", *((1, 4) if CONTROL else (9, 33)), 2, "--dense", "40kB")
    swarm = Swarm(m=old)
    swarm.operator.do("enrol", "--everyone")
    swarm.start("--unpaced")
    donors = [swarm.member(f"d{i}", ip=f"127.9.{i + 1}.1").donate(int(os.path.getsize(old) * 0.87)) for i in range(13)]
    need(lambda: swarm.least("m") >= 9, 90, "nine copies")
    names, chatter = set().union(*[d.slices() for d in donors]), swarm.member("chatter")
    chatter.do("run", "m", "hi", "--max-tokens", "1", "--no-fill", "--no-idle-fetch")
    version = json.loads(chatter.do("list", "--json").stdout)["models"][0]["version"]
    swarm.publish("m", new)
    time.sleep(5)
    need(lambda: swarm.least("m") >= 3, 60, "three copies of the new version")
    began = time.time()
    done = chatter.do("run", f"m@{version}", "another prompt", "--max-tokens", "200", check=False, timeout=300)
    took = time.time() - began
    return done.returncode or took > 30, f"the turn took {took:.0f} s, exit {done.returncode}; old slices by copies {histogram(donors, names)}"


main(scenario)
