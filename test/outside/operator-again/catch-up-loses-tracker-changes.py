#!/usr/bin/env python3
"""A restored folder changes its trackers before the host has heard from the swarm, which has a charter of its own since the backup.
`catch-up` keeps one whole charter and drops the other. By default the folder's new tracker is lost. With --swarms the swarm's added tracker is lost, and
with --key the signing key that the swarm had retired signs again. With --stolen, `rotate-key --stolen` takes the place of `catch-up`. --control makes a ban in the restored folder instead."""
from lib import *

A, B = "aa" * 32, "bb" * 32


def test():
    op, donor = Machine("op"), Machine("donor")
    invite = op.init()
    op.do("publish", generate("m.gguf"), "--name", "m", "--no-profile")
    back_up(op)
    first_key = op.signed()["charter"]["key"]
    op.start("host", "--new-swarm")
    donor.start("donate", "--disk", "100MB", "--join", invite)
    wanted = []
    if "--key" in sys.argv:
        op.do("rotate-key")
    else:
        op.do("trackers", "--add", f"{A}@127.0.0.1:{port()}")
        wanted.append(A)
    await_heard(op, donor)
    op.stop()
    restore(op)
    if CONTROL:
        op.do("ban", "198.51.100.0/24")
    else:
        op.do("trackers", "--add", f"{B}@127.0.0.1:{port()}")
        wanted.append(B)
        if {"--swarms", "--key"} & set(sys.argv):
            op.do("rotate-key") if "--swarms" in sys.argv else op.do("trackers", "--add", f"{'cc' * 32}@127.0.0.1:{port()}")
    op.start("host")
    need(wait(lambda: any("behind" in p or "split" in p for p in op.health()), 60, 1), "the host did not hear of the other catalogue")
    shown = op.do("catch-up", "--dry-run")
    op.do("rotate-key", "--stolen") if "--stolen" in sys.argv else op.do("catch-up")
    await_heard(op, donor)
    listed = op.do("trackers")
    lost = [t[:4] for t in wanted if t not in listed]
    revived = "--key" in sys.argv and donor.heard("donor")["charter"]["key"] == first_key
    return lost or revived, f"trackers lost: {lost}; the retired key signs again: {revived}; --dry-run printed {[l[:18] for l in shown.splitlines()]}"


main(test)
