#!/usr/bin/env python3
"""A snapshot is taken of the server after `init` and `publish`, and before its first `host`. The model is later replaced, and the server is rolled back.
The donor is paused while it starts. A newcomer must not be told that the replaced version is confirmed.

Control: `host` has run once before the snapshot."""
import os
import signal
import subprocess
import time
from lib import CONTROL, Host, Node, ROOT, main, need, tmpfs
from kits.signing import ask, reply_of, small


def scenario():
    v1 = small("v1", 1)
    op, snapshot, later = Host(v1), f"{ROOT}/snapshot", f"{ROOT}/later"
    if CONTROL:
        op.host()
        need(lambda: op.catalogue("tracker"), 30, "the tracker to save the catalogue")
        op.stop()
    os.rename(op.dir, snapshot)  # From here on, the server's writes go to a layer that is later thrown away.
    tmpfs(later, "100m")
    for folder in op.dir, f"{later}/upper", f"{later}/work":
        os.mkdir(folder)
    subprocess.run(["mount", "-t", "overlay", "overlay", "-o", f"lowerdir={snapshot},upperdir={later}/upper,workdir={later}/work", op.dir], check=True)
    op.host()
    donor = Node("donor", op.invite).donate("50MB")
    op.publish(small("v2", 2))
    op.await_heard([donor])
    op.kill()
    subprocess.run(["umount", op.dir], check=True)
    os.rename(snapshot, op.dir)
    donor.signal(signal.SIGSTOP)
    op.host()
    time.sleep(1)
    user = Node("user", op.invite)
    reply, about = ask(user.start("serve", *user.listen))
    stale = reply == reply_of(v1)
    return stale and about["confirmed"], f"the newcomer got {'the replaced version' if stale else 'no stale reply'}, with {about}"


main(scenario)
