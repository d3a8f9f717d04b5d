#!/usr/bin/env python3
"""The seed is down, and three honest chats keep a donor's uplink of 2 Mbit/s busy. Somebody then pulls another model from it.

The pull may be slow, but it must not fail for want of a holder. With --seed there is no fault: the seed is the busy holder,
and there is no donor. With --control the same person chats with the model instead of pulling it."""
from lib import *

CROWD = int(os.environ.get("CROWD", 3))


def test():
    net = Internet()
    big = generate("--layers", "12", "--experts", "32", "--slice", "500kB", "--hot-share", "0.1")
    small = generate("--layers", "1", "--experts", "2", "--slice", "500kB", "--dense", "100kB", "--seed", "2")
    swarm = Swarm(net.host(), big)
    swarm.op.do("publish", small, "--name", "n", "--no-profile")
    tracker, seed = swarm.tracker(), swarm.seed()
    holder = seed
    if "--seed" not in sys.argv:
        holder = swarm.member(net.host()).start("donate", "--disk", "2GB")
        need(until(lambda: least_copies(tracker) >= 2, 150), "the donor did not copy both models")
        seed.stop()
    holder.do("config", "max-upload", os.environ.get("UPLINK", "2Mbit"))
    for i in range(CROWD):
        chatter = swarm.member(net.host())
        chatter.space.spawn(*chatter.base, "run", "m", f"hello {i}", "--max-tokens", "200", "--threads", "1", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    crowd = children[-CROWD:]
    time.sleep(170)  # By then the chats are over a minute late.
    newcomer = swarm.member(net.host())
    if CONTROL:
        right, saw = newcomer.chat(small, model="n", tokens=1, timeout=400)
    else:
        code, _, error, took = newcomer.command("pull", "n", "--all", timeout=400)
        right, saw = code == 0, f"the pull ended with {code} after {took:.0f} s: {error}"
    need(holder.process.poll() is None, "the holder has ended")
    need(right or "no reachable holder" in saw or "WRONG" in saw, saw)
    return right, f"the newcomer: {saw}; {sum(p.poll() is None for p in crowd)} of {CROWD} other chats are still running"


main(test)
