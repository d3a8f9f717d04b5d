#!/usr/bin/env python3
"""G8: a ban overtakes manifests when the tracker's line itself is slow, and no max-upload is set."""
from lib import *
import base64, glob

def test():
    net = Internet()
    server = net.host()
    swarm = Swarm(server, generate(*SMALL, "--slice", "4kB"))
    big = generate("--layers", "60", "--experts", "250", "--slice", "4kB", "--seed", "2")
    swarm.tracker(), swarm.seed()
    donors = [swarm.member(net.host()).start("donate", "--disk", "1MB") for _ in range(15)]
    def knows(d, word):
        return any(word in base64.b64decode(json.load(open(f))["payload"]).decode() for f in glob.glob(d.dir + "/donor/**/catalog.json", recursive=True))
    need(until(lambda: all(knows(d, '"m"') for d in donors), 30), "no catalogue")
    time.sleep(10)
    server.shape(up="2mbit")
    swarm.op.do("publish", big, "--name", "n", "--no-profile")
    published = time.time()
    time.sleep(4)
    swarm.op.do("ban", "198.51.100.0/24")
    began = time.time()
    until(lambda: all(knows(d, "198.51.100.0/24") for d in donors), 120, .2)
    took = time.time() - began
    until(lambda: all(any(os.path.getsize(f) > 400000 for f in glob.glob(d.dir + "/donor/**/*manifest*/*", recursive=True) + glob.glob(d.dir + "/donor/**/*.manifest", recursive=True)) for d in donors), 90)
    return took < 10, f"the last donor had the ban after {took:.1f} s, and the manifest {time.time() - published:.0f} s after it was published"

main(test)
