#!/usr/bin/env python3
"""Three donors are enrolled with `enrol --present`. After `rotate-key --stolen-folder` the operator makes a backup and enrols them again, both as the guide
says. The server is later set up from that backup by the guide's steps for a move. After `catch-up`, the donors must still be enrolled.

Control: the backup is made after the second enrolment."""
import json
from lib import CONTROL, Host, Node, ROOT, main, need, say
from kits.signing import await_behind, await_copies, backup, small


def scenario():
    op = Host(small("v1", 1)).host("--new-swarm")
    donors = [Node(f"donor{i}", op.invite).donate("50MB") for i in range(3)]
    def enrolled():
        return sum(i["enrolled"] and not i["revoked"] for i in json.loads(op.do("invite", "--list", "--json").stdout)["invites"])
    await_copies(op, "m")
    op.do("enrol", "--present", "0.0.0.0/0")
    op.do("rotate-key", "--stolen-folder")
    op.await_heard(donors)
    saved = backup(op, f"{ROOT}/backup")
    op.stop()
    op.host()
    need(lambda: op.do("enrol", "--present", "0.0.0.0/0", check=False) and enrolled() == 3, 90, "the donors to be enrolled again")
    if CONTROL:
        saved = backup(op, f"{ROOT}/later")
    op.do("ban", "198.51.100.0/24")
    op.await_heard(donors)
    op.kill()
    op.restore(saved)
    op.do("trackers", "--add", f"{op.id}@localhost:{op.port}")
    op.host()
    await_behind(op)
    say(op.do("catch-up").stdout)
    op.await_heard(donors)
    return enrolled() < 3, f"after catch-up, {enrolled()} of the 3 donors are enrolled and not revoked"


main(scenario)
