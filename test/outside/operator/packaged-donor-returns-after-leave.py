#!/usr/bin/env python3
"""After `leave`, kestrel@donate fills the disk again at the next boot, and `leave` said nothing of it. --control disables the unit by hand."""
from packaged import *


def scenario():
    swarm = Swarm(m=generate("m", 2, 8)).start()
    donor = packaged_donor(swarm, "10MB")
    need(lambda: swarm.least("m") == 1, 90, "the donor's copies to count")
    done = donor.do("leave", check=False)
    warned = done.returncode or "systemctl" in done.stderr
    if CONTROL:
        systemctl("disable", UNIT)
    systemctl("reboot")
    wait(lambda: len(donor.slices()) > 1, 10 if CONTROL else 60)
    back = len(donor.slices())
    return back and not warned, f"leave said {last(done.stderr)!r}; after a reboot the machine holds {back} donated slices"


main(scenario)
