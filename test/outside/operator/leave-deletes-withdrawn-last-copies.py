#!/usr/bin/env python3
"""`leave` deletes the only copies of a model that was withdrawn a moment ago, and says nothing. --control leaves it listed."""
from lib import *


def scenario():
    model = generate("m", 2, 8)
    swarm = Swarm(m=model).start()
    donor = swarm.member("donor").donate("100MB")
    need(lambda: swarm.least("m") == 1, 90, "the donor's copies to count")
    before = donor.slices()
    if not CONTROL:
        swarm.operator.do("withdraw", "m")
        time.sleep(3)
    swarm.seed.stop()
    done = donor.do("leave", "--patience", "10s", check=False)
    lost = len(before - donor.slices())
    return lost, f"leave deleted {lost} of {len(before)} last copies, exited {done.returncode}, and said {last(done.stderr)!r}"


main(scenario)
