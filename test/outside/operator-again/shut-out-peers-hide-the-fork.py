#!/usr/bin/env python3
"""A closed swarm's host is restored from a backup that lacks the donor's invite, and without seed/identity.key, so `host` signs. The
tracker shuts the donor out, and never hears of the donor's catalogue. --control restores the seed's key too."""
from lib import *


def test():
    op, donor = Machine("op"), Machine("donor")
    op.init()
    op.do("publish", generate("m.gguf"), "--name", "m", "--no-profile")
    op.do("invite", "--revoke", "public")
    back_up(op)
    op.start("host", "--new-swarm")
    invite = op.do("enrol", "alice")
    op.do("ban", "198.51.100.0/24")
    donor.start("donate", "--disk", "100MB", "--join", invite)
    await_heard(op, donor)
    op.stop()
    donor.stop()
    restore(op)
    if not CONTROL:
        os.remove(op.file("seed", "identity.key"))
        op.do("describe", "m", "--license", "MIT")
    op.start("host")
    donor.start("donate", "--disk", "100MB", "--join", invite)
    told = wait(lambda: [p for p in op.health() if "behind" in p or "split" in p], 45, 1)
    health = op.health()
    mend = op.attempt("catch-up")
    kept = bool(op.signed().get("access", {}).get("banned_networks"))
    return not (told or kept), (f"/healthz said {health}; catch-up exited {mend.returncode} with {last(mend.stderr)!r}; the folder has the ban: {kept}; "
                                f"the donor says {[p[:90] for p in donor.health()]}")


main(test)
