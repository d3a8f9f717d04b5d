#!/usr/bin/env python3
"""Changing any limit while `leave` runs makes it give up, and say that the copies exist nowhere else. --control changes nothing."""
from lib import *


def scenario():
    swarm = Swarm(m=generate("m", 4, 32)).start()
    donor = swarm.member("donor").donate("100MB")
    need(lambda: swarm.least("m") == 1, 90, "the donor's copies to count")
    donor.stop()
    swarm.seed.stop()
    leave = donor.spawn("leave", "--patience", "30s")
    time.sleep(5)
    if not CONTROL:
        donor.do("config", "max-upload", "50Mbit")
    swarm.start_seed()
    leave.wait(120)
    return leave.returncode, f"with the seed back, leave exited {leave.returncode}: {last(donor.log())}"


main(scenario)
