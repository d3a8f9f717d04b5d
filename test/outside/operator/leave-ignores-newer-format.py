#!/usr/bin/env python3
"""`leave` deletes a donor's folder that is marked as of a newer format, with no hand-over if it finds no slice where it looks. --control runs `donate` on it."""
from lib import *


def scenario():
    swarm = Swarm(m=generate("m", 2, 8)).start()
    donor = swarm.member("donor").donate("100MB")
    need(lambda: swarm.least("m") == 1, 90, "the donor's copies to count")
    swarm.seed.stop()
    donor.stop()
    # As a later format might have it.
    open(f"{donor.dir}/donor/format-99", "w").close()
    os.rename(f"{donor.dir}/donor/slices", f"{donor.dir}/donor/store")
    done = donor.do(*(["donate", "--disk", "100MB"] if CONTROL else ["leave"]), check=False)
    gone = not os.path.exists(f"{donor.dir}/donor/store")
    return gone, f"the command exited {done.returncode} with {last(done.stderr)[:120]!r}, and the slices are {'deleted' if gone else 'still there'}"


main(scenario)
