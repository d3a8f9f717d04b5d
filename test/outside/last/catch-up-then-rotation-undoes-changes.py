#!/usr/bin/env python3
"""A restored server catches up from a donor that has only some of the later changes. `rotate-key` then undoes the others on the volunteers that have them,
with no conflict. --control leaves out the first `catch-up`, by giving that donor none of the later changes."""
from lib import *


def test():
    op, member, early = Machine("op"), Machine("member"), Machine("early")
    op.init()
    op.do("publish", generate("m.gguf"), "--name", "m", "--no-profile")
    op.start("host", "--new-swarm")
    op.do("invite", "mallory")
    invite = op.do("invite")
    back_up(op)
    if not CONTROL:
        op.do("ban", "198.51.100.0/24")
    early.start("donate", "--disk", "10MB", "--join", invite)
    await_heard(op, early)
    early.stop()
    op.do("invite", "--revoke", "mallory")
    op.do("publish", generate("n.gguf", 2), "--name", "later", "--no-profile")
    member.start("donate", "--disk", "10MB", "--join", invite)
    await_heard(op, member)
    member.stop()
    op.stop()

    restore(op)
    op.start("host")
    early.start("donate", "--disk", "10MB", "--join", invite)
    if not CONTROL:
        need(wait(lambda: any("behind" in p for p in op.health() or []), 30), "the host did not hear from the donor")
        op.do("catch-up")
    need(wait(lambda: not op.health(), 90), "the tracker did not catch up")
    op.do("rotate-key")
    member.start("donate", "--disk", "10MB", "--join", invite)
    time.sleep(8)
    problems = op.health()
    mend = op.attempt("catch-up")
    time.sleep(3)
    has = member.heard("donor")
    models = [m["name"] for m in has["models"]]
    revoked = has["access"].get("revoked", [])
    return "later" not in models or not revoked, (f"the member lists {models} and {len(revoked)} revoked invites; "
                                                  f"/healthz had {len(problems or [])} problems; catch-up said {last(mend.stderr)[:70]!r}")


main(test)
