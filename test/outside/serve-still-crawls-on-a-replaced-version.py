#!/usr/bin/env python3
"""A turn on a replaced version that has made way still waits seconds for each small slice, if the chatter is a `serve` that met the donors before.

Promise (A7, B7): a slice arrives within seconds, and a conversation fetches its old version from the donors that still have it.
Cause: a donor never takes back a slice that it has announced (gossip.retract, internal/peer/schedule/gossip.go). So the chatter asks those that
have deleted it, and shuns each for its refusal (downloader.refused). --control restarts the chatter before the turn."""
from lib import *


def scenario():
    old, new = generate("old", 3, 30, 1, "--dense", "40kB", "--hot-share", "0.1"), generate("new", 9, 33, 2, "--dense", "40kB")
    swarm = Swarm(m=old)
    swarm.operator.do("enrol", "--everyone")
    swarm.start("--unpaced")
    donors = [swarm.member(f"d{i}", ip=f"127.19.{i + 1}.1").donate(int(os.path.getsize(old) * 0.87)) for i in range(13)]
    need(lambda: swarm.least("m") >= 9, 90, "nine copies")
    names, chatter = set().union(*[d.slices() for d in donors]), swarm.member("chatter", ip="127.19.99.1")
    serve = lambda: chatter.start("serve", "--no-fill", "--no-idle-fetch", *chatter.listen)
    serve()
    chatter.do("run", "m", "hi", "--max-tokens", "1")
    version = json.loads(chatter.do("list", "--json").stdout)["models"][0]["version"]
    swarm.publish("m", new)
    time.sleep(5)
    need(lambda: swarm.least("m") >= 3, 60, "three copies of the new version")
    if CONTROL:
        chatter.stop()
        serve()
    began = time.time()
    done = chatter.do("run", f"m@{version}", "another prompt", "--max-tokens", "200", check=False, timeout=300)
    took = time.time() - began
    return done.returncode or took > 30, f"the turn took {took:.0f} s, exit {done.returncode}; old slices by copies {histogram(donors, names)}"


main(scenario)
