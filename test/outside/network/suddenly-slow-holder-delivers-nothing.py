#!/usr/bin/env python3
"""A chatter uses its only holder on a fast link. That donor's uplink then drops to 100 kbit/s, behind a queue of 7 kB.

A chunk takes about 22 s at that rate, so the next chat must still be going after 90 s, and have two chunks.
With --control the donor is restarted after the drop. With --downlink it is the chatter's downlink that drops.
KBIT and QUEUE set other numbers."""
from lib import *

KBIT, QUEUE_BYTES = int(os.environ.get("KBIT", 100)), os.environ.get("QUEUE", "7000")
SECONDS, CHUNK_BYTES = 90, 262144


def test():
    net = Internet()
    shape = "--layers", "1", "--experts", "2", "--top-k", "1", "--slice", "1MB", "--dense", "21MB"
    first, second = generate(*shape), generate(*shape, "--seed", "2")
    swarm = Swarm(net.host(), first)
    swarm.op.do("publish", second, "--name", "n", "--no-profile")
    tracker, seed = swarm.tracker(), swarm.seed()
    donor = swarm.member(net.host()).start("donate", "--disk", "200MB")
    need(until(lambda: least_copies(tracker) >= 2, 150), "the donor did not copy both models")
    seed.stop()
    chatter = swarm.member(net.host()).start("serve")
    need(*chatter.chat(first, tokens=1))
    where, device = (net, chatter.space.cable) if "--downlink" in sys.argv else (donor.space, "eth0")
    where.do("tc", "qdisc", "replace", "dev", device, "root", "tbf", "rate", f"{KBIT}kbit", "burst", "3000", "limit", QUEUE_BYTES)
    if CONTROL:
        donor.stop()
        donor.start("donate", "--disk", "200MB")
    before = chatter.metric("kestrel_received_bytes_total")
    code, _, error, took = chatter.command("run", "n", "hello", "--max-tokens", "1", timeout=SECONDS)
    chunks = (chatter.metric("kestrel_received_bytes_total") - before) / CHUNK_BYTES
    end = "is still going" if code is None else f"ended with status {code} ({error})"
    return not code and chunks >= 2, f"after {took:.0f} s the chat {end}, and has {chunks:.1f} chunks"


main(test)
