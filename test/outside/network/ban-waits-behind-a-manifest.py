#!/usr/bin/env python3
"""G8: a ban reaches every node that is in touch with a tracker within seconds.

The host may send 2 Mbit/s. Its operator publishes a model of 15,000 experts, and then bans a network.
With --control the model has 16 experts, and so a short manifest."""
from oplib import *

NETWORK = "198.51.100.0/24"


def test():
    op = Machine("op")
    invite = op.init()
    op.do("publish", generate("m.gguf"), "--name", "m", "--no-profile")
    new = generate("n.gguf", 2) if CONTROL else generate("n.gguf", 2, layers=60, experts=250, slice="4kB")
    op.start("host", "--new-swarm")
    donors = [Machine(f"d{i}").start("donate", "--disk", "1MB", "--join", invite) for i in range(15)]
    for donor in donors:
        await_heard(op, donor)
    op.do("config", "max-upload", "2Mbit")
    op.do("publish", new, "--name", "n", "--no-profile")
    time.sleep(2)
    op.do("ban", NETWORK)
    began = time.time()
    unaware = lambda: sum(NETWORK not in json.dumps(donor.heard("donor")) for donor in donors)
    wait(lambda: not unaware(), 10)
    late = unaware()
    wait(lambda: not unaware(), 300)
    return late, f"{late} of {len(donors)} donors lacked the ban 10 s after the command had ended; the last had it after {time.time() - began:.0f} s"


main(test)
