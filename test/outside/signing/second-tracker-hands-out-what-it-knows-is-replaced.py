#!/usr/bin/env python3
"""The second tracker is off while a model is replaced. The server is then set up from an earlier backup by the steps for a move, and the second tracker takes its catalogue.
Once a donor has shown both trackers the replacement, a newcomer must not get the replaced version.

Control: the second tracker stays off."""
import glob
import time
from lib import CONTROL, Host, Node, ROOT, main, need
from kits.signing import await_behind, backup, reply_of, second_tracker, small


def scenario():
    v1 = small("v1", 1)
    op = Host(v1).host("--new-swarm")
    second = second_tracker(op)
    donor, sleeper = (Node(name, op.invite).donate("50MB") for name in ("donor", "sleeper"))
    need(lambda: len(donor.slices()) == len(sleeper.slices()) == 130, 90, "two copies")
    invite = op.do("invite").stdout.strip()
    saved = backup(op, f"{ROOT}/backup")
    second.stop()
    sleeper.stop()
    op.publish(small("v2", 2))
    op.await_heard([donor])
    donor.stop()
    op.kill()
    op.restore(saved)
    op.do("trackers", "--add", f"{op.id}@localhost:{op.port}")
    op.host()
    if not CONTROL:
        second.start("tracker", *second.listen)
        need(lambda: second.catalogue("tracker") == op.catalogue("operator"), 60, "the second tracker to hear of the move")
    sleeper.donate("50MB")
    op.await_heard([sleeper])
    donor.donate("50MB")
    await_behind(op)
    if not CONTROL:
        need(lambda: glob.glob(f"{second.dir}/tracker/**/rival.json", recursive=True), 60, "the second tracker to hear of the replacement")
    time.sleep(3)
    chats = [Node(f"user{i}", invite).chat("m", "--patience", "8s") for i in range(3)]
    stale = sum(c.stdout == reply_of(v1) for c in chats)
    return stale, f"after every tracker had heard of the replacement, {stale} of 3 newcomers got the replaced version"


main(scenario)
