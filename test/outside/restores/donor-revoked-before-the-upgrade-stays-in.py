#!/usr/bin/env python3
"""With 82c33128, a donor is enrolled by `enrol --present` and then revoked. The swarm is upgraded. `invite --list` calls the donor revoked, so it must be shut out.

Control: it is revoked after the upgrade."""
import json
from lib import CONTROL, Host, Node, main, need, wait
from kits.signing import await_copies, begun_with, small, status, using


def scenario():
    model = small("v1", 1)
    op = begun_with("82c33128", lambda: Host(model)).host("--new-swarm")
    donors = [using(Node(f"donor{i}", op.invite), "82c33128").donate("50MB") for i in range(3)]
    await_copies(op, "m")
    op.do("enrol", "--present", "0.0.0.0/0")
    key = next(i["name"] for i in json.loads(op.do("invite", "--list", "--json").stdout)["invites"] if i["enrolled"])
    op.stop()
    using(op, None if CONTROL else "82c33128").do("invite", "--revoke", key)
    using(op, None).host()
    for donor in donors:
        donor.stop()
        using(donor, None).donate("50MB")
    op.do("ban", "198.51.100.0/24")  # The new program has now signed a catalogue too.
    def connected():
        return sum(p["count"] for p in status(op).get("peers") or [] if p["role"] == "donor")
    need(lambda: connected() >= 2, 60, "the donors to redial")
    stays = wait(lambda: connected() == 3, 20)
    return stays, f"after the upgrade, {connected()} of 3 donors are connected, and one is revoked"


main(scenario)
