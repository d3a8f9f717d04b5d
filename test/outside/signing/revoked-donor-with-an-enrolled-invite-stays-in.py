#!/usr/bin/env python3
"""Two donors share a named invite. `enrol --present` enrols their ids, and the operator later enrols the invite too. One id is then revoked, so that donor must be shut out.

Control: the invite is not enrolled."""
import json
from lib import CONTROL, Host, Node, main, need, say, wait
from kits.signing import least, small


def scenario():
    op = Host(small("v1", 1)).host("--new-swarm")
    invite = op.do("invite", "club").stdout.strip()
    [Node(f"donor{i}", invite).donate("50MB") for i in range(2)]
    need(lambda: least(op, "m") == 2, 90, "two copies")
    op.do("enrol", "--present", "0.0.0.0/0")
    if not CONTROL:
        op.do("enrol", "club")
    key = next(i["name"] for i in json.loads(op.do("invite", "--list", "--json").stdout)["invites"] if i["enrolled"] and i["name"] != "club")
    say(op.do("invite", "--revoke", key).stderr)
    out = wait(lambda: least(op, "m") == 1, 20)
    return not out, f"20 s after one of two donors was revoked, {least(op, 'm')} copies count"


main(scenario)
