"""Forty chatters open a new model with no donors, at a `host` whose uplink is 1 Mbit/s. That is 25 kbit/s each, as for 2,000 at 50 Mbit/s.
The seed is alive and sending, so no chat may fail in the first 150 s (B12, E1). Once all have joined, the tracker must keep to a tenth of the link.

--control has 2 Mbit/s. --apart keeps the seed's 1 Mbit/s, and moves the tracker to another machine."""
import re
import subprocess
import sys
import time
import kit
from kit import net

CHATTERS, SECONDS, JOINED_S = 40, 150, 75


def script(world, control):
    mbit = 2 if control else 1
    server = world.node("server", mbit=mbit)
    tracker = server
    server.do("init", f"198.18.{2 if '--apart' in sys.argv else 1}.2:{net.PORT}", check=True)
    server.do("publish", net.synthetic(world, "m", "--layers 2 --experts 60 --slice 512kB --hot-share 0 --dense 50kB"), "--name", "m", "--no-profile", check=True)
    invite = server.do("invite", check=True).stdout.strip()
    if "--apart" in sys.argv:
        tracker = world.node("tracker")
        tracker.dir = server.dir
        tracker.start("tracker", "--new-swarm")
        server.start("seed")
    else:
        server.start("host", "--new-swarm")
    net.sh(f"ip netns exec {server.space} nft -f -", f"table ip c {{\nchain o {{\ntype filter hook output priority 0\noifname up0 th sport {net.PORT} counter\n}}\n}}")

    def offered():
        return int(re.search(r"bytes (\d+)", subprocess.check_output(f"ip netns exec {server.space} nft list table ip c".split(), text=True))[1])

    nodes = [kit.machine(world, f"c{i}", invite=invite) for i in range(CHATTERS)]
    began, chats = time.time(), {}
    for i, node in enumerate(nodes):
        prompt = f"question number {i} " + " ".join(f"w{i}x{j}" for j in range(i % 5 + 2))
        chats[node] = node.spawn(["run", "m", prompt, "--max-tokens", 8], stdout=subprocess.DEVNULL, stderr=open(node.log, "a"))
        time.sleep(1)
    time.sleep(max(0, began + JOINED_S - time.time()))
    before = offered()
    time.sleep(SECONDS - JOINED_S)
    share = (offered() - before) * 8 / (SECONDS - JOINED_S) / (mbit * 1e6)
    errors = [open(node.log).read().strip().rpartition("\n")[2] for node, chat in chats.items() if chat.poll()]
    failed = sum("no reachable holder" in error for error in errors)
    if failed < len(errors):
        raise net.SetUp(errors)
    slices = sum(len(net.slices(node, "chatter")) for node in nodes)
    return failed or share > 0.1, f"{failed} of {CHATTERS} chats failed; all have {slices} slices; the tracker tried to send {share:.0%} of the seed's link"


kit.main(script)
