#!/usr/bin/env python3
"""One chat from behind a symmetric NAT fills a donor to 95% with spare copies that are never evicted, and the next model lacks room.

Promise (D6): until the operator says whom to trust, spare copies fill only half of each disk.
Cause: that rule is only the tracker's. A donor keeps what it fetches to pass on, up to the last twentieth of its disk (Fits in
internal/peer/exchange/help.go), and reports those slices as copies. Nothing evicts them.
The script needs root. --control has the chatter on a public address, so that nothing is relayed."""
import os, time
from netlib import *


def script(world, control):
    path = synthetic(world, "m", "--layers 6 --experts 30 --hot-share 0.1")
    size = os.path.getsize(path)
    host, member = small_swarm(world, m=path)
    for i, share in enumerate((2, 2, 1.01)):
        member(f"home{i}", nat="cone").start("donate", "--disk", int(size * share))
    wait_for("three copies", lambda: least_copies(host) >= 3)
    cap, public = int(size * 0.8), member("public")
    public.start("donate", "--disk", cap)
    full = lambda: sum(int(name.split("-")[1]) for name in slices(public)) / cap
    wait_for("spare copies", lambda: full() > 0.45)
    time.sleep(3)
    before = full()
    host.stop()
    os.rename(path, path + ".away")  # The seed lacks the model for as long as the chat lasts.
    host.start("host")
    wait_for("the donors to be back", lambda: status(host)["donors"] == 4)
    chatter = member("chatter", nat=None if control else "symmetric")
    chatter.do("run", "m", "some words 0 and more of them", "--max-tokens", 40, limit=90, check=True)
    os.rename(path + ".away", path)
    after = full()
    host.do("publish", synthetic(world, "next", "--layers 2 --experts 20 --seed 2"), "--name", "next", "--no-profile", check=True)
    wait_for("the tracker", lambda: status(host)["ready"])
    time.sleep(25)
    short = sum(m["at_risk"] for m in status(host)["models"])
    return after > 0.6, f"spare copies filled {before:.0%} of the donor before the chat and {after:.0%} after it; {short} slices of the next model lack their three copies"


main(script)
