#!/usr/bin/env python3
"""The backup and the swarm's later changes were signed by 0c4d4d6, and name no ancestors. The restored folder, now upgraded, signs two bans before it hears from the swarm.
`catch-up` then lists a withdrawn model again, and bans again a network whose ban was lifted. With --own the folder signs one ban, and that is lost instead.
With --many no older program is used, but the swarm is 260 enrolments ahead. --control uses the new program throughout."""
from lib import *


def test():
    op, donor = Machine("op", KESTREL if CONTROL or "--many" in sys.argv else older()), Machine("donor")
    donor.program = op.program
    invite = op.init()
    op.do("publish", generate("m.gguf"), "--name", "m", "--no-profile")
    op.do("publish", generate("bad.gguf", 2), "--name", "bad", "--no-profile")
    op.do("ban", "203.0.113.0/24")
    back_up(op)
    op.start("host", "--new-swarm")
    donor.start("donate", "--disk", "100MB", "--join", invite)
    op.do("withdraw", "bad")
    op.do("ban", "--lift", "203.0.113.0/24")
    for i in range(260 * ("--many" in sys.argv and not CONTROL)):
        op.do("enrol", f"donor{i}")
    await_heard(op, donor)
    op.stop()
    restore(op)
    op.program = KESTREL
    if donor.program != KESTREL:
        donor.stop()
        donor.program = KESTREL
        donor.start("donate", "--disk", "100MB", "--join", invite)
    own = ["198.51.100.0/24"] + ["192.0.2.0/24"] * ("--own" not in sys.argv)
    for network in own:
        op.do("ban", network)
    op.start("host")
    need(wait(lambda: any("behind" in p or "split" in p for p in op.health()), 60, 1), "the host did not hear of the other catalogue")
    shown = op.do("catch-up", "--dry-run")
    op.do("catch-up")
    await_heard(op, donor)
    now = donor.heard("donor")
    models, bans = sorted(m["name"] for m in now["models"]), sorted(now.get("access", {}).get("banned_networks", []))
    return models != ["m"] or bans != sorted(own), f"after catch-up the donor has models {models} and bans {bans}, and should have ['m'] and {sorted(own)}; --dry-run printed {shown[:120]!r}"


main(test)
