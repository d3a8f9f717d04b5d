#!/usr/bin/env python3
"""A second seed is made from the backup, less the first seed's key, and is given an address of its own. It is then stopped. The first seed has run
all along, so a chat must work.

Control: the tracker's key is left out of the copy too."""
import os
import time
from lib import CONTROL, Host, Node, last, main, need, say
from kits.signing import backup, reply_of, small


def scenario():
    v1 = small("v1", 1)
    op = Host(v1).host("--new-swarm")
    spare = Node("spare")
    backup(op, spare.dir)
    os.remove(f"{spare.dir}/seed/identity.key")
    if CONTROL:
        os.remove(f"{spare.dir}/tracker/identity.key")
    spare.start("seed", *spare.listen, "--advertise", f"{spare.ip}:{spare.port}")
    need(lambda: spare.id in op.catalogue("tracker")["seeds"], 60, "the second seed to be listed")
    spare.stop()
    time.sleep(3)
    chat = Node("user", op.invite).chat("m", "--patience", "15s")
    say(op.problems(), op.catalogue("tracker")["access"].get("banned_peers"))
    return chat.stdout != reply_of(v1), f"with the first seed running, a chat {'fails: ' + last(chat.stderr) if chat.returncode else 'works'}"


main(scenario)
