#!/usr/bin/env python3
"""The operator upgrades from 0c4d4d6 (or, with --chmod, only runs chmod on the catalogue), runs `catch-up`, and then a plain `rotate-key` that every node hears of.
The retired key can still stop all signing. --control does neither. --settled first waits until /healthz reports no problem."""
from lib import *


def test():
    op, old, donor = Machine("op"), Machine("old"), Machine("donor")
    if not CONTROL and "--chmod" not in sys.argv:
        op.program = older()
    invite = op.init()
    op.do("publish", generate("m.gguf"), "--name", "m", "--no-profile")
    shutil.copytree(op.file("operator"), old.file("operator"), ignore=shutil.ignore_patterns("root.pem"))
    old.do("publish", generate("other.gguf", 2), "--name", "m", "--no-profile")
    op.program = KESTREL
    if "--chmod" in sys.argv and not CONTROL:
        os.chmod(op.file("operator", "catalog.json"), 0o640)
    op.start("host", "--new-swarm")
    donor.start("donate", "--disk", "100MB", "--join", invite)
    await_heard(op, donor)
    if "--settled" in sys.argv:
        deadline = time.time() + 60
        while op.health() and time.time() < deadline:
            time.sleep(0.2)
    op.do("catch-up")
    op.do("rotate-key")
    await_heard(op, donor)
    old.start("seed")
    time.sleep(6)
    old.stop()
    health = [p[:50] for p in op.health() if "catching up" not in p]
    ban = op.attempt("ban", "198.51.100.0/24")
    return ban.returncode, f"/healthz says {health}; the operator's ban exited {ban.returncode}; catch-up would take {op.attempt('catch-up', '--dry-run').stdout!r}"


main(test)
