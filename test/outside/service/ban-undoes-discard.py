#!/usr/bin/env python3
"""The help of `discard` says that it "holds until you next withdraw or replace a model, catch up or replace a stolen key".

While the seed is down, the operator replaces a model, runs `discard`, and bans a network. The ban has an interim catalogue signed, and the folder's own signed again
without the discard. When the seed is back, the full donors keep the old version's last copies, and the new one cannot get three. --control leaves out the ban."""
from lib import *


def test():
    op = Machine("op")
    invite = op.init()
    first = generate("v1.gguf")
    op.do("publish", first, "--name", "m", "--no-profile")
    op.do("enrol", "--everyone")
    op.start("host", "--new-swarm")
    for i in range(3):
        Machine(f"donor{i}").start("donate", "--disk", str(os.path.getsize(first) * 11 // 10), "--join", invite)
    least = lambda: min(m["least_copies"] for m in json.loads(op.do("status", "--json"))["models"])
    need(wait(lambda: least() == 3, 90, 1), "the donors did not get three copies")
    op.stop()
    op.start("tracker")
    op.do("publish", generate("v2.gguf", 2), "--name", "m", "--no-profile")
    op.do("discard")
    if not CONTROL:
        op.do("ban", "198.51.100.0/24")
    op.stop()
    op.start("host")
    need(wait(lambda: op.heard("tracker") == op.signed(), 30), "the tracker did not get the folder's catalogue")
    time.sleep(5)
    whole = wait(lambda: least() == 3, 100, 1)
    return not whole, f"the new version's rarest slice has {least()} copies, and the catalogue {'has' if op.signed().get('discard_in') else 'has lost'} the discard"


main(test)
