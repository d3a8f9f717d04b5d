#!/usr/bin/env python3
"""E8: a chatter's UDP is blocked, and its path silently drops packets of over 1,400 bytes. With --control it carries full packets.
With --shrink it does so until a first chat is over."""
from lib import *


def test():
    net = Internet()
    first, second = generate(*SMALL), generate(*SMALL, "--seed", "2")
    swarm = Swarm(net.host(), first)
    swarm.op.do("publish", second, "--name", "n", "--no-profile")
    swarm.tracker(), swarm.seed()
    home = net.home()
    for space in (home, home.router, swarm.op.space):
        space.ip("link set eth0 gso_max_segs 1")  # Otherwise a batch of packets crosses the path as one.
    home.router.drop("udp", "meta l4proto udp")
    chatter = swarm.member(home)
    if "--shrink" in sys.argv:
        need(*chatter.start("serve").chat(first))
    if not CONTROL:
        home.router.drop("mtu", f"meta length > {os.environ.get('MTU', 1400)}")
    return chatter.chat(second, model="n")


main(test)
