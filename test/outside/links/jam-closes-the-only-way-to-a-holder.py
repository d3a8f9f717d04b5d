#!/usr/bin/env python3
"""E1: a turn does not fail while its slices have a holder. The only holder is behind NAT and already connected, and the seed is off.

The donor's uplink drops to 3 Mbit/s, and the tracker dies a second into the next chat. The link could carry the model in a minute.
Cause: the donor takes the connection for jammed and closes it, and with no tracker or seed nobody can introduce the two again.
With --control the uplink stays fast. With --tracker-lives only the uplink drops. KBIT sets another rate."""
from netlib import *

KBIT = int(os.environ.get("KBIT", 3000))


def test():
    net = Internet()
    shape = "--layers", "1", "--experts", "2", "--top-k", "1", "--slice", "1MB", "--dense", "21MB"
    first, second = generate(*shape), generate(*shape, "--seed", "2")
    swarm = Swarm(net.host(), first)
    swarm.op.do("publish", second, "--name", "n", "--no-profile")
    tracker, seed = swarm.tracker(), swarm.seed()
    donor = swarm.member(net.home()).start("donate", "--disk", "200MB")
    need(until(lambda: least_copies(tracker) >= 2, 60), "the donor did not copy both models")
    seed.stop()
    chatter = swarm.member(net.home()).start("serve")
    need(*chatter.chat(first, tokens=1))
    chatter.do("show", "n")  # This fetches the manifest.
    if not CONTROL:
        donor.space.do("tc", "qdisc", "replace", "dev", "eth0", "root", "tbf", "rate", f"{KBIT}kbit", "burst", "3000", "limit", "7000")
    if "--tracker-lives" not in sys.argv:
        threading.Timer(1, tracker.stop).start()
    before = chatter.metric("kestrel_received_bytes_total")
    right, saw = chatter.chat(second, model="n", tokens=1, timeout=150)
    got = chatter.metric("kestrel_received_bytes_total") - before
    return right or (saw.startswith("no end") and got > 5e6), f"{saw}; {got / 1e6:.1f} MB came"


main(test)
