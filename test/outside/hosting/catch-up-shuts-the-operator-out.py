#!/usr/bin/env python3
"""After a restore, `catch-up` mends the folder (G15), and the operator's own commands work in a closed swarm (G10).

If the public invite was revoked after the backup, the restored folder has no invites/operator.pem. Every step of "Back up and restore" succeeds, and then
`status`, `list`, `doctor` and `run` on the server say "ask the operator for a new one". A catch-up that joins two sides makes a new ticket, but one that
only adopts the swarm's catalogue does not, and names no remedy. --control revokes the public invite before the backup."""
from lib import *


def test():
    op, donor = Machine("op"), Machine("donor")
    op.init()
    op.do("publish", generate("m.gguf"), "--name", "m", "--no-profile")
    op.start("host", "--new-swarm")
    donor.start("donate", "--disk", "10MB", "--join", op.do("invite", "alice"))
    if CONTROL:
        op.do("invite", "--revoke", "public")
    back_up(op)
    if not CONTROL:
        op.do("invite", "--revoke", "public")
    op.do("ban", "198.51.100.0/24")
    await_heard(op, donor)
    op.do("status")
    op.stop()

    restore(op)
    op.start("host")
    need(wait(lambda: any("behind" in p for p in op.health() or []), 40), "the host did not hear from the donor")
    op.do("catch-up", "--dry-run")
    said = op.attempt("catch-up")
    need(said.returncode == 0, "catch-up: " + last(said.stderr))
    if "`kestrel invite operator`" in said.stderr:
        op.do("invite", "operator")
    op.stop()
    op.start("host")
    time.sleep(3)
    failed = {verb: last(done.stderr) for verb in ("status", "list") if (done := op.attempt(verb)).returncode}
    return failed, f"after the guide's four steps, the operator's commands that fail are {failed}"


main(test)
