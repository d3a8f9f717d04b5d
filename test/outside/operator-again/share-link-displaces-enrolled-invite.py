#!/usr/bin/env python3
"""A friend who donates to a shared swarm under an enrolled invite chats with `kestrel run LINK`, as the sharer told everybody to. The link's invite silently takes
the place of the enrolled one, so from the donor's next start its copies do not count. --control chats with `kestrel run m`."""
from lib import *


def test():
    op, alice = Machine("op"), Machine("alice")
    link = share(op, generate("m.gguf"), "--no-profile")
    alice.do("join", op.do("enrol", "alice"))
    done = alice.chat("m" if CONTROL else link)
    need(done.returncode == 0, "the chat failed: " + last(done.stderr))
    alice.start("donate", "--disk", "100MB")
    counted = wait(lambda: "1 of 1 are online" in op.do("status"), 75, 1)
    said = [line for line in op.do("status").splitlines() if "nrolled donors" in line or "Other donors" in line]
    return not counted, f"the chat said {[l[:40] for l in done.stderr.splitlines() if 'invite' in l or 'Joined' in l]}; status says {said}"


main(test)
