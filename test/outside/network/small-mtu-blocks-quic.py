#!/usr/bin/env python3
"""A newcomer's path carries packets of at most 1,280 bytes, as behind many VPNs, and its only holder is behind NAT.

Larger packets are dropped with no word. With --local it is the newcomer's own interface that has that MTU.
With --shrink the path carries full packets until the first chat is over. With --control it always does."""
from lib import *

MTU = int(os.environ.get("MTU", 1280))


def narrow(space):
    if "--local" in sys.argv:
        space.ip(f"link set eth0 mtu {MTU}")
        space.at.ip(f"link set {space.cable} mtu {MTU}")
    elif not CONTROL:
        space.router.drop("mtu", f"meta length > {MTU}")


def test():
    net = Internet()
    first, second = generate(*SMALL), generate(*SMALL, "--seed", "2")
    swarm = Swarm(net.host(), first)
    swarm.op.do("publish", second, "--name", "n", "--no-profile")
    tracker, seed = swarm.tracker("--no-relay"), swarm.seed()
    donor = swarm.member(net.home()).start("donate", "--disk", "2GB")
    need(until(lambda: least_copies(tracker) >= 2, 150), "the donor did not copy both models")
    seed.stop()
    home = net.home()
    for space in (home, home.router, donor.space, swarm.op.space):
        space.ip("link set eth0 gso_max_segs 1")  # Otherwise a batch of packets crosses the path as one.
    chatter = swarm.member(home)
    if "--shrink" in sys.argv:
        need(*chatter.start("serve").chat(first))
    narrow(home)
    return chatter.chat(second, model="n")


main(test)
