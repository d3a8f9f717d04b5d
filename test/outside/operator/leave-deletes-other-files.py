#!/usr/bin/env python3
"""With a second drive mounted as the donor's slices folder, `leave` deletes the owner's other files on it. --control only lowers the cap."""
from lib import *


def scenario():
    swarm = Swarm(m=generate("m", 2, 8)).start()
    donor = swarm.member("donor")
    drive = f"{donor.dir}/donor/slices"
    tmpfs(drive, "2g")
    os.mkdir(f"{drive}/photos")
    open(f"{drive}/photos/wedding.jpg", "w").write("the only copy")
    donor.donate("100MB")
    need(lambda: swarm.least("m") == 1, 90, "the donor's copies to count")
    done = donor.do(*(["config", "disk", "50kB"] if CONTROL else ["leave"]), check=False)
    need(lambda: len(donor.slices()) < 4, 60, "the slices to go")
    gone = not os.path.exists(f"{drive}/photos/wedding.jpg")
    return gone, f"the command exited {done.returncode} with {last(done.stderr)!r}, and the owner's file is {'deleted' if gone else 'still there'}"


main(scenario)
