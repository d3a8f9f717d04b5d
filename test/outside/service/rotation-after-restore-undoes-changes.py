#!/usr/bin/env python3
"""A restored server has heard from one new donor, but not yet from the volunteers who know of its later changes. `rotate-key` then undoes a revocation and a
publication on those volunteers, with no conflict, and `catch-up` cannot bring them back. --control rotates before the tracker calls itself ready."""
from lib import *


def test():
    op, member, own = Machine("op"), Machine("member"), Machine("own")
    op.init()
    op.do("publish", generate("m.gguf"), "--name", "m", "--no-profile")
    op.start("host", "--new-swarm")
    op.do("invite", "mallory")
    invite = op.do("invite")
    back_up(op)
    op.do("invite", "--revoke", "mallory")
    op.do("publish", generate("n.gguf", 2), "--name", "later", "--no-profile")
    member.start("donate", "--disk", "10MB", "--join", invite)
    await_heard(op, member)
    member.stop()
    op.stop()

    restore(op)
    op.start("host")
    own.start("donate", "--disk", "10MB", "--join", invite)
    if not CONTROL:
        need(wait(lambda: not op.health(), 90), "the tracker did not catch up")
    op.do("rotate-key")
    member.start("donate", "--disk", "10MB", "--join", invite)
    time.sleep(10)
    problems = op.health()
    mend = op.attempt("catch-up")
    time.sleep(3)
    has = member.heard("donor")
    models = [m["name"] for m in has["models"]]
    revoked = has["access"].get("revoked", [])
    return "later" not in models or not revoked, (f"the member lists {models} and {len(revoked)} revoked invites; "
                                                  f"/healthz had {len(problems or [])} problems; catch-up said {last(mend.stderr)[:70]!r}")


main(test)
