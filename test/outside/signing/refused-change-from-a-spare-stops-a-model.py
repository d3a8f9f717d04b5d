#!/usr/bin/env python3
"""A spare machine has a copy of the folder that lacks one ban. While the server is down, the operator publishes a new version there, and runs its seed.
The server returns and refuses that change. The spare and the donor stop. A volunteer must still be able to chat.

Control: the change is a ban."""
import glob
import shutil
import time
from lib import CONTROL, Host, Node, last, main, need, say
from kits.signing import reply_of, small


def scenario():
    v1, v2 = small("v1", 1), small("v2", 2)
    op = Host(v1).host("--new-swarm")
    need(lambda: op.catalogue("tracker"), 60, "the tracker to get the catalogue")
    donor = Node("donor", op.invite).donate("50MB")
    spare = Node("spare")
    shutil.copytree(f"{op.dir}/operator", f"{spare.dir}/operator", ignore=shutil.ignore_patterns("*.tmp"))
    seed = ("seed", *spare.listen, "--advertise", f"{spare.ip}:{spare.port}")
    spare.start(*seed)
    need(lambda: spare.id in op.catalogue("tracker")["seeds"], 60, "the second seed to be listed")
    spare.stop()
    op.do("catch-up")
    op.do("ban", "198.51.100.0/24")
    op.await_heard([donor])
    need(lambda: len(donor.slices()) == 130, 90, "a copy")
    op.stop()
    say(spare.do(*(("ban", "203.0.113.0/24") if CONTROL else ("publish", v2, "--name", "m", "--no-profile")), check=False).stderr)
    spare.start(*seed)
    time.sleep(10)
    op.host()
    need(lambda: glob.glob(f"{op.dir}/tracker/**/rival.json", recursive=True), 60, "the tracker to refuse the change")
    spare.stop()
    donor.stop()
    time.sleep(3)
    chat = Node("user", op.invite).chat("m", "--patience", "30s")
    say(op.problems())
    failed = chat.stdout not in (reply_of(v1), reply_of(v2))
    return failed, "beside the tracker and its seed, the chat " + (f"failed: {last(chat.stderr)}" if failed else "worked")


main(scenario)
