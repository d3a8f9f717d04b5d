#!/usr/bin/env python3
"""G8: a ban takes effect within seconds. `ban` says when the change has not reached every tracker.

A restored folder lacks the swarm's last change. The second tracker is frozen for four seconds, so the folder does not notice, and signs a ban. The tracker wakes, is sent
that catalogue, and refuses it. The command reports nothing, because the two catalogues have the same version number. --control has the folder lack two changes."""
from lib import *


def test():
    op = Machine("op")
    invite = op.init()
    op.start("host", "--new-swarm")
    second = second_tracker(op, invite)
    back_up(op)
    for name in ("alice", "bob")[:1 + CONTROL]:
        op.do("invite", name)
    need(wait(lambda: second.heard("tracker") == op.signed(), 20), "the second tracker did not get the catalogue")
    op.stop()
    restore(op)
    second.process.send_signal(signal.SIGSTOP)
    ban = op.spawn("ban", "198.51.100.0/24")
    time.sleep(4)
    second.process.send_signal(signal.SIGCONT)
    _, said = ban.communicate(timeout=60)
    in_force = "banned_networks" in second.heard("tracker").get("access", {})
    named = f":{second.port}" in said or ban.returncode != 0
    return not in_force and not named, f"the ban is {'' if in_force else 'not '}in force at the second tracker, and the command {'said so' if named else 'named no fault of that tracker'}"


main(test)
