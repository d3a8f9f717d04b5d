#!/usr/bin/env python3
"""With 82c33128, a version is staged while the donors are off. The seed stops, the program is upgraded, and the operator runs `release`. Nobody has the new
version, so the swarm must keep the earlier one.

Control: the program under test is used throughout."""
from lib import CONTROL, Swarm, last, main, need, say
from kits.signing import begun_with, reply_of, small, using


def scenario():
    v1 = small("v1", 1)
    build = None if CONTROL else "82c33128"
    swarm = begun_with(build, lambda: Swarm(m=v1))
    op = swarm.operator
    swarm.start()
    donor = using(swarm.member("donor"), build).donate("50MB")
    need(lambda: len(donor.slices()) == 130, 90, "a copy")
    donor.stop()
    op.do("publish", small("v2", 2), "--name", "m", "--no-profile", "--staged")
    need(lambda: op.catalogue("seed") == op.catalogue("operator"), 30, "the seed to take the catalogue")
    swarm.seed.stop()
    swarm.tracker.stop()
    using(op, None)
    using(swarm.tracker, None).start("tracker", *swarm.tracker.listen)
    using(donor, None).donate("50MB")
    say(op.do("release", "m").stderr)
    chat = swarm.member("user").chat("m", "--patience", "15s")
    return chat.stdout != reply_of(v1), "with the seed still down, the chat " + (f"failed: {last(chat.stderr)}" if chat.returncode else "worked")


main(scenario)
