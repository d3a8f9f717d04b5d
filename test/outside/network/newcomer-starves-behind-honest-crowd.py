#!/usr/bin/env python3
"""The seed is down, and twelve honest chats from twelve networks keep a donor's uplink of 5 Mbit/s busy.

A newcomer then wants another model from that donor. Its chat may be slow, but it must not fail for want of a holder.
With --control there are only three other chats, which keep the uplink just as busy."""
from lib import *

CROWD = 3 if CONTROL else int(os.environ.get("CROWD", 12))


def test():
    net = Internet()
    big = generate("--layers", "12", "--experts", "32", "--slice", "500kB", "--hot-share", "0.1")
    small = generate("--layers", "1", "--experts", "2", "--slice", "100kB", "--dense", "100kB", "--seed", "2")
    swarm = Swarm(net.host(), big)
    swarm.op.do("publish", small, "--name", "n", "--no-profile")
    tracker, seed = swarm.tracker(), swarm.seed()
    donor = swarm.member(net.host()).start("donate", "--disk", "2GB")
    need(until(lambda: least_copies(tracker) >= 2, 150), "the donor did not copy both models")
    seed.stop()
    donor.do("config", "max-upload", os.environ.get("UPLINK", "5Mbit"))
    for i in range(CROWD):
        chatter = swarm.member(net.host())
        chatter.space.spawn(*chatter.base, "run", "m", f"hello {i}", "--max-tokens", "200", "--threads", "1", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    crowd = children[-CROWD:]
    time.sleep(45)
    right, saw = swarm.member(net.host()).chat(small, model="n", tokens=1, timeout=400)
    need(donor.process.poll() is None, "the donor has ended")
    need(right or "no reachable holder" in saw or "WRONG" in saw, saw)
    return right, f"the newcomer: {saw}; {sum(p.poll() is None for p in crowd)} of {CROWD} other chats are still running"


main(test)
