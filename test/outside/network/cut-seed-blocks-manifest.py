#!/usr/bin/env python3
"""A tracker starts with an empty disk. The seed is cut off while it sends the manifest, and three donors that have it come back.
They are in the seed's /24, as in one site.

With --control the seed is cut off before the tracker starts."""
import glob
from lib import *


def test():
    net, file = Internet(), generate("--slice", "2kB", "--dense", "10kB")
    swarm, far = Swarm(net.host(), file), net.host()
    tracker = Node(swarm.op.space, swarm.invite, PORT + 30)
    shutil.copytree(f"{swarm.op.dir}/tracker", f"{tracker.dir}/tracker")
    tracker.start("tracker", "--new-swarm", listen=False)
    swarm.seed(space=far)
    donors = [swarm.member(net.host(f"{far.addr}{i}")).start("donate", "--disk", "1MB") for i in range(3)]
    manifests = lambda node: glob.glob(f"{node.dir}/**/*.manifest", recursive=True)
    need(until(lambda: all(map(manifests, donors)), 60), "the donors got no manifest")
    for node in donors + [tracker]:
        node.stop(signal.SIGTERM)
    shutil.rmtree(f"{tracker.dir}/tracker")
    shutil.copytree(f"{swarm.op.dir}/tracker", f"{tracker.dir}/tracker")
    need(not manifests(tracker), "the tracker's disk is not empty")

    far.shape(up="500kbit")
    sent = lambda: int(re.search(r"Sent (\d+)", far.do("tc", "-s", "qdisc", "show", "dev", "eth0"))[1])
    if CONTROL:
        far.ip("link set eth0 down")
    tracker.start("tracker", listen=False)
    need(CONTROL or until(lambda: sent() > 100_000, 60, 0.1), "the seed sent no manifest")
    far.ip("link set eth0 down")
    need(not manifests(tracker), "the cut came too late")
    began = time.time()
    for donor in donors:
        donor.start("donate", "--disk", "1MB")
    ok = until(lambda: manifests(tracker), int(os.environ.get("WAIT", 60)))
    return ok, f"after {time.time() - began:.0f} s, the tracker {'has' if ok else 'still lacks'} the manifest"


main(test)
