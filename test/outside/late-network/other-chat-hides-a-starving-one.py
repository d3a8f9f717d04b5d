#!/usr/bin/env python3
"""A dozen honest chats keep a donor's 5 Mbit/s busy, and the seed is down. A `serve` then starts a chat with a model that only
that donor has, while another of its chats, with a third model, is getting chunks from a second donor.

The chat may be slow, but it must not fail for want of a holder (A3, E1, E4). With --control the serve has no other chat."""
from lib import *

CROWD = int(os.environ.get("CROWD", 12))


def test():
    net = Internet()
    big = generate("--layers", "12", "--experts", "32", "--slice", "500kB", "--hot-share", "0.1")
    small = generate("--layers", "1", "--experts", "2", "--slice", "200kB", "--dense", "100kB", "--seed", "2")
    third = generate("--layers", "8", "--experts", "32", "--slice", "500kB", "--hot-share", "0.1", "--seed", "3")
    swarm = Swarm(net.host(), big)
    swarm.op.do("publish", small, "--name", "n", "--no-profile")
    tracker, seed = swarm.tracker(), swarm.seed()
    holder = swarm.member(net.host()).start("donate", "--disk", "2GB")
    need(until(lambda: least_copies(tracker) >= 2, 150), "the donor did not copy both models")
    holder.do("pause")
    swarm.op.do("publish", third, "--name", "o", "--no-profile")
    other = swarm.member(net.host())
    other.do("pull", "o", "--all")
    seed.stop()
    other.start("serve", "--no-relay", "--max-upload", "2Mbit")
    holder.do("config", "max-upload", "5Mbit")
    holder.do("config", "disk", str(os.path.getsize(big) + os.path.getsize(small) + 100000))
    holder.do("resume")
    for i in range(CROWD):
        chatter = swarm.member(net.host())
        chatter.space.spawn(*chatter.base, "run", "m", f"hello {i}", "--max-tokens", "200", "--threads", "1", "--private", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(170)
    user = swarm.member(net.host()).start("serve")
    if not CONTROL:
        first = user.space.spawn(*user.base, "run", "o", "hello", "--max-tokens", "200", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        time.sleep(3)
    right, saw = user.chat(small, model="n", tokens=1, timeout=300)
    need(holder.process.poll() is None, "the holder has ended")
    need(right or "no reachable holder" in saw or "WRONG" in saw, saw)
    return right, f"the chat: {saw}"


main(test)
