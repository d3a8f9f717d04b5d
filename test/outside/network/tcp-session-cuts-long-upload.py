#!/usr/bin/env python3
"""A seed whose UDP is blocked, on an uplink of 150 kbit/s, gets a new model. Its manifest of 488 kB needs 30 s to reach the
tracker, which is on another machine. With --control UDP is open."""
import glob
from lib import *


def test():
    net, small, big = Internet(), generate(*SMALL), generate("--slice", "2kB", "--dense", "10kB")
    swarm, home = Swarm(net.host(), small), net.host()
    tracker = Node(swarm.op.space, port=PORT + 30)
    shutil.copytree(swarm.op.dir, tracker.dir, dirs_exist_ok=True)  # From here on it has a folder of its own.
    tracker.start("tracker", "--new-swarm", listen=False)
    if not CONTROL:
        home.drop("udp", "meta l4proto udp")
    swarm.seed(space=home)
    time.sleep(12)
    home.shape(up="150kbit", queue="500ms")
    swarm.op.do("publish", big, "--name", "big", "--no-profile")
    began = time.time()
    ok = until(lambda: any(os.path.getsize(f) > 400_000 for f in glob.glob(f"{tracker.dir}/**/*.manifest", recursive=True)), 120, 2)
    sent = int(re.search(r"Sent (\d+)", home.do("tc", "-s", "qdisc", "show", "dev", "eth0"))[1]) / 1e6
    return ok, f"{time.time() - began:.0f} s after publish the tracker {'has' if ok else 'still lacks'} the manifest, and the seed has sent {sent:.1f} MB"


main(test)
