#!/usr/bin/env python3
"""A donor's `slices` and the `slices` of a chatter in another data folder are links to one folder on a big drive. While the donor is stopped, the chatter's
owner runs `rm`. Are the donated copies kept, or is the chatter refused (C14, A13)?

Control: the donor is running."""
from lib import *


def test():
    operator = swarm(m=generate("m.gguf", 1, 2, 8, "30kB"))
    donor, chatter = Node("donor"), Node("chatter")
    os.mkdir(path("drive"))
    for node, role in (donor, "donor"), (chatter, "chatter"):
        os.makedirs(f"{node.dir}/{role}")
        os.symlink(path("drive"), f"{node.dir}/{role}/slices")
    donor.start("--join", operator.invite, "donate", "--disk", "10MB")
    need(until(lambda: len(donor.slices("donor")) >= 23, 60), "the donor did not fill")
    if not CONTROL:
        donor.stop()
    before = len(donor.slices("donor"))
    chatter.do("join", operator.invite, check=False)
    chatter.do("run", "m", "hello", "--max-tokens", "2", check=False)
    done = chatter.do("rm", "m", check=False)
    after = len(donor.slices("donor"))
    return after < before, f"the donor had {before} slices, and has {after}; rm exited {done.returncode}: {done.stderr.strip()[:150]}"


main(test)
