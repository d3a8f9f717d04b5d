#!/usr/bin/env python3
"""A replacement is published while `host` is stopped, and its drive is away when `host` starts. Chats must keep the earlier version (G1).

The swarm has a second seed, which has never seen the new file. With --restored, the folder has been restored in place of that.
The control has neither."""
import os
import shutil
import sys
import time
from lib import CONTROL, Node, main, need
from kit import Operator, member, small, told


def scenario():
    op, restored = Operator(), "--restored" in sys.argv
    op.publish(small("first", 1))
    op.host("--new-swarm")
    for i in range(3):
        member(f"donor{i}", op.invite).donate("50MB")
    op.await_copies()
    if not CONTROL and not restored:
        second = Node("second")
        shutil.copytree(f"{op.dir}/operator", f"{second.dir}/operator")
        second.start("seed", *second.listen, "--advertise", f"{second.ip}:{second.port}")
        need(lambda: len(op.catalogue("tracker")["seeds"]) == 2, 60, "the second seed")
        op.do("catch-up")
    op.stop()
    path = small("next", 2)
    op.publish(path)
    os.rename(path, f"{path}.away")
    if restored and not CONTROL:
        op.restore(op.backup())
    op.host()
    time.sleep(15)
    done = member("chatter", op.invite).chat("m", "--patience", "20s")
    return done.returncode, f"with three copies of the earlier version online, a chat gives {told(done)}"


main(scenario)
