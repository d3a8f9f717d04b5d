#!/usr/bin/env python3
"""`host` starts without the seed's key, in a swarm with no donor. Its disk is full for the first 50 s. If `host` exits, it is started again, as a service
would be. Once there is room, a chat must work.

Control: the disk is never full."""
import os
import subprocess
import time
from lib import CONTROL, Host, Node, ROOT, SetUp, last, main, say, tmpfs
from kits.signing import reply_of, small


def scenario():
    v1 = small("v1", 1)
    tmpfs(f"{ROOT}/host/operator", "4m")
    op = Host(v1).host("--new-swarm")
    op.stop()
    os.remove(f"{op.dir}/seed/identity.key")
    filler = f"{op.dir}/operator/filler"
    subprocess.run(["dd", "if=/dev/zero", f"of={filler}", "bs=4k", f"count={1 if CONTROL else 2000}"], capture_output=True)
    try:
        op.host()
        time.sleep(50)
    except SetUp:
        op.process.wait()
    os.remove(filler)
    if op.process.poll() is not None:
        op.host()
    chat = Node("user", op.invite).chat("m")
    say(op.problems())
    return chat.stdout != reply_of(v1), "with room on the disk again, the chat " + (f"failed: {last(chat.stderr)}" if chat.returncode else "worked")


main(scenario)
