#!/usr/bin/env python3
"""The second tracker and a donor run 56a64e4b. Another donor's id is revoked while both trackers are restarting. Unless the command fails, that donor
must get no slice of a version that is published afterwards.

Control: the trackers stay up."""
from lib import CONTROL, Host, Node, last, main, need, wait
from kits.signing import least, small, using


def scenario():
    op = Host(small("v1", 1)).host("--new-swarm")
    second = using(Node("second", op.invite), "56a64e4b")
    second.start("tracker", *second.listen)
    op.do("trackers", "--add", f"{second.id}@{second.ip}:{second.port}")
    revoked = Node("revoked", op.invite).donate("50MB")
    need(lambda: least(op, "m") == 1, 90, "the donor to count")
    op.do("enrol", "--present", "0.0.0.0/0")
    other = using(Node("other", op.invite), "56a64e4b").donate("50MB")
    op.await_heard([other])
    if not CONTROL:
        op.stop()
        second.stop()
    done = op.do("invite", "--revoke", revoked.id[:16], check=False)
    if done.returncode:
        return False, f"the command fails: {last(done.stderr)}"
    if not CONTROL:
        op.host()
        second.start("tracker", *second.listen)
    op.await_heard([other])
    need(lambda: second.catalogue("tracker") == op.catalogue("operator"), 30, "the second tracker to get the catalogue")
    had = revoked.slices()
    op.publish(small("v2", 2))
    got = wait(lambda: revoked.slices() - had, 70)
    return got, f"the revoked donor has got {'slices' if got else 'no slice'} of the later version"


main(scenario)
