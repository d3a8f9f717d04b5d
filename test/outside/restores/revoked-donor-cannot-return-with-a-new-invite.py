#!/usr/bin/env python3
"""A donor that `enrol --present` has enrolled is revoked. As the guide says, the operator enrols its owner again under a new name, and she joins with that
invite and restarts her donor. Its copies must count again.

Control: she was first enrolled by name."""
import json
from lib import CONTROL, Host, Node, main, need, say, wait
from kits.signing import least, small


def scenario():
    op = Host(small("v1", 1)).host("--new-swarm")
    donor = Node("donor", op.do("enrol", "alice").stdout.strip() if CONTROL else op.invite).donate("50MB")
    need(lambda: least(op, "m") == 1, 90, "the donor to count")
    if not CONTROL:
        op.do("enrol", "--present", "0.0.0.0/0")
    name = next(i["name"] for i in json.loads(op.do("invite", "--list", "--json").stdout)["invites"] if i["enrolled"])
    say(op.do("invite", "--revoke", name).stderr)
    need(lambda: least(op, "m") == 0, 30, "the donor to stop counting")
    invite = op.do("enrol", "alice2").stdout.strip()
    op.do("enrol", "--remove", name)
    donor.stop()
    donor = Node("donor", port=donor.port)
    donor.do("join", invite)
    donor.donate("50MB")
    counts = wait(lambda: least(op, "m") == 1, 40)
    return not counts, "with her new invite, her donor " + ("counts" if counts else f"is still shut out: {donor.problems()}")


main(scenario)
