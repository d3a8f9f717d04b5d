#!/usr/bin/env python3
"""A bad version is published, and the folder is backed up. The operator undoes that as the guide says, by publishing the earlier file again. The server
is then lost, and is set up from the backup by the guide's steps for a move. Once a donor has told it what it lacks, a newcomer must not get the bad version.

Control: the bad version is replaced with a third one."""
import time
from lib import CONTROL, Host, Node, ROOT, last, main
from kits.signing import await_behind, backup, reply_of, small


def scenario():
    good, bad = small("good", 1), small("bad", 2)
    op = Host(good).host("--new-swarm")
    donor = Node("donor", op.invite).donate("50MB")
    op.publish(bad)
    op.await_heard([donor])
    saved = backup(op, f"{ROOT}/backup")
    op.publish(small("third", 3) if CONTROL else good)
    op.await_heard([donor])
    op.kill()
    op.restore(saved)
    op.do("trackers", "--add", f"{op.id}@localhost:{op.port}")
    op.host()
    await_behind(op)
    time.sleep(3)
    chat = Node("user", op.invite).chat("m", "--patience", "10s")
    stale = chat.stdout == reply_of(bad)
    return stale, "after the server had heard of the change, a newcomer got " + ("the version that was undone" if stale else f"no stale reply: {last(chat.stderr)}")


main(scenario)
