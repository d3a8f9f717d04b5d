#!/usr/bin/env python3
"""A server is rolled back to a snapshot that is 270 changes old. The operator withdraws a model and bans a network there, and then copies
the folder to another disk before starting `host`. Both changes must stand, or the operator be asked (G15, N60).

In the control the snapshot is 20 changes old."""
import os
import shutil
from lib import CONTROL, main, need, say
from kit import Operator, member, small, told


def scenario():
    op = Operator()
    op.publish(small("first", 1))
    op.publish(small("bad", 2), "bad")
    op.host("--new-swarm")
    donors = [member(f"donor{i}", op.invite).donate("50MB") for i in range(3)]
    op.await_copies()
    op.stop()
    os.rename(op.dir, op.dir + "-snapshot")  # The snapshot's files stay as they are, times too.
    shutil.copytree(op.dir + "-snapshot", op.dir)
    op.host()
    for i in range(20 if CONTROL else 270):
        op.do("invite", f"member{i}")
    op.await_heard(donors)
    op.stop()
    shutil.rmtree(op.dir)
    os.rename(op.dir + "-snapshot", op.dir)
    op.do("withdraw", "bad")
    op.do("ban", "9.9.9.0/24")
    op.restore(op.backup())
    op.host()
    need(lambda: "bad" in op.listed() or any("behind" in p for p in op.problems()), 60, "the server to hear from the swarm")
    say("/healthz:", op.problems(), "catch-up:", told(op.do("catch-up", check=False))[:100])
    bans = op.do("ban").stdout.split()
    return "bad" in op.listed() or "9.9.9.0/24" not in bans, f"the folder lists {sorted(op.listed())}, and bans {bans}"


main(scenario)
