#!/usr/bin/env python3
"""A donor's owner has also chatted with all of the model, so each file belongs to both the donor and the cache. Above its headroom, the disk has room for a little
over one version. The operator replaces the model, and the seed keeps both files. The owner pulls the new version.

Control: the owner has not used the old version."""
from lib import CONTROL, ROOT, Swarm, generate, last, main, need, tmpfs, wait
from kits.proofs import donors_of


def scenario():
    swarm = Swarm(m=generate("old", 4, 16, 1, "--slice", "500kB")).start()
    tmpfs(f"{ROOT}/d0", "70m")
    donor, = donors_of(swarm, 1, "70MB", "--headroom", "30MB")
    need(lambda: swarm.least("m") == 1, 90, "a whole copy")
    if not CONTROL:
        donor.fill("m")
        donor.stop()
        donor.donate("70MB", "--headroom", "30MB")
        donor.do("list")
    old = donor.slices()
    swarm.publish("m", generate("new", 4, 16, 2, "--slice", "500kB"))
    wait(lambda: len(donor.slices() - old) == len(old), 50)
    pull = donor.do("pull", "m", "--all", check=False)
    now = donor.slices()
    return pull.returncode, (f"the donor has {len(now & old)} of {len(old)} old slices and {len(now - old)} new ones, and the pull "
                             + (f"fails: {last(pull.stderr)}" if pull.returncode else "works"))


main(scenario)
