#!/usr/bin/env python3
"""Nothing is restored. The tracker is restarted while the seed is down, so it confirms no catalogue. The operator makes 270 bans, and a donor of 56a64e4b is switched
off after the 135th. The seed and then the donor return. The donor must take the newest catalogue, and the operator must be able to sign.

Control: the seed stays up."""
from lib import CONTROL, Swarm, last, main, need, say, wait
from kits.signing import small, using


def scenario():
    swarm = Swarm(m=small("v1", 1)).start()
    op = swarm.operator
    donor = using(swarm.member("donor"), "56a64e4b").donate("50MB")
    def heard():
        return donor.catalogue("donor") == op.catalogue("operator")
    if not CONTROL:
        swarm.seed.stop()
        swarm.tracker.stop()
        swarm.tracker.start("tracker", *swarm.tracker.listen)
    for i in range(270):
        op.do("ban", f"198.{18 + i // 256}.{i % 256}.0/24")
        if i == 134:
            need(heard, 60, "the donor to get the catalogue")
            donor.stop()
    if not CONTROL:
        swarm.start_seed()
    donor.donate("50MB")
    follows = wait(heard, 20)
    ban = op.do("ban", "203.0.113.0/24", check=False)
    if ban.returncode:
        tried = op.do("catch-up", "--dry-run", check=False)
        say("catch-up --dry-run:", tried.stdout[:300], tried.stderr[:300])
    return not follows or ban.returncode, f"the donor {'takes' if follows else 'refuses'} the newest catalogue, and the next ban " + (
        f"fails: {last(ban.stderr)}" if ban.returncode else "works")


main(scenario)
