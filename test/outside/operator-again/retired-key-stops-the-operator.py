#!/usr/bin/env python3
"""After a plain `rotate-key` that every node has heard of, an old copy of operator/ signs with the retired key. That splits the swarm: the operator can sign nothing,
and `catch-up` signs the retired key's change into the catalogue. --control signs nothing with the retired key."""
from lib import *


def test():
    op, old, donor = Machine("op"), Machine("old"), Machine("donor")
    invite = op.init()
    op.do("publish", generate("m.gguf"), "--name", "m", "--no-profile")
    shutil.copytree(op.file("operator"), old.file("operator"), ignore=shutil.ignore_patterns("root.pem"))
    if not CONTROL:
        old.do("publish", generate("other.gguf", 2), "--name", "m", "--no-profile")
    op.start("host", "--new-swarm")
    donor.start("donate", "--disk", "100MB", "--join", invite)
    op.do("rotate-key")
    await_heard(op, donor)
    old.start("seed")
    time.sleep(6)
    old.stop()
    health = [p[:50] for p in op.health() if "catching up" not in p]
    ban = op.attempt("ban", "198.51.100.0/24")
    return ban.returncode, f"/healthz says {health}; the operator's ban exited {ban.returncode}; catch-up would take {op.attempt('catch-up', '--dry-run').stdout!r}"


main(test)
