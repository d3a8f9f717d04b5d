#!/usr/bin/env python3
"""`leave` misses the service when the data folder is reached through a symbolic link. --control uses the same path twice."""
from lib import *


def scenario():
    service_manager()
    swarm = Swarm(m=generate("m", 2, 8)).start()
    donor = swarm.member("donor")
    donor.do("service", "install", "--as-root", "--disk", "100MB", *donor.listen)
    need(lambda: swarm.least("m") == 1, 90, "the donor's copies to count")
    if not CONTROL:
        os.symlink(donor.dir, f"{ROOT}/link")
        donor.command[2] = f"{ROOT}/link"
    done = donor.do("leave")
    left = enabled_units()
    systemctl("reboot")
    time.sleep(2)
    return left, f"leave said {last(done.stderr)!r}, and the enabled services are {left}" + (f"; at boot it says {last(systemctl('log', left[0]))!r}" if left else "")


main(scenario)
