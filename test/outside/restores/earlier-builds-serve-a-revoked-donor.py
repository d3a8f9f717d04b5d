#!/usr/bin/env python3
"""The swarm has a second tracker and a donor of 56a64e4b. Another donor is enrolled by `enrol --present`, and is then revoked. It must get no slice of a
version that is published after that.

Control: every node runs the program under test."""
from lib import CONTROL, Host, Node, main, need, wait
from kits.signing import least, small, using


def scenario():
    build = None if CONTROL else "56a64e4b"
    op = Host(small("v1", 1)).host("--new-swarm")
    second = using(Node("second", op.invite), build)
    second.start("tracker", *second.listen)
    op.do("trackers", "--add", f"{second.id}@{second.ip}:{second.port}")
    revoked = Node("revoked", op.invite).donate("50MB")
    need(lambda: least(op, "m") == 1, 90, "the donor to count")
    op.do("enrol", "--present", "0.0.0.0/0")
    other = using(Node("other", op.invite), build).donate("50MB")
    op.do("invite", "--revoke", revoked.id[:16])
    op.await_heard([other])
    need(lambda: second.catalogue("tracker") == op.catalogue("operator"), 30, "the second tracker to get the catalogue")
    had = revoked.slices()
    op.publish(small("v2", 2))
    got = wait(lambda: revoked.slices() - had, 50)
    return got, f"the revoked donor has got {'slices' if got else 'no slice'} of the later version"


main(scenario)
