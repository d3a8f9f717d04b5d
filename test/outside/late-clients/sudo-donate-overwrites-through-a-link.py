#!/usr/bin/env python3
"""The owner of a data folder makes the donor's mark a link to a file that only root may write. Root's `donate` or `leave` there overwrites that file.

Cause: claimSlices (internal/node/donormark.go) writes the mark with os.WriteFile, which follows a link. --control makes no link. Needs root."""
from lib import *


def scenario():
    swarm = Swarm(m=generate("m", 2, 4)).start()
    donor = swarm.member("donor", user=65534).donate("100MB")
    need(lambda: swarm.least("m") >= 1, 60, "a copy")
    donor.stop()
    victim, mark = f"{ROOT}/roots-file", f"{donor.dir}/donor/slices/.donated"
    with open(victim, "w") as f:
        f.write("precious")
    os.chmod(victim, 0o600)
    if not CONTROL:
        subprocess.run(["ln", "-sf", victim, mark], user=65534, check=True)
    donor.user = None
    donor.donate("100MB").stop()
    return open(victim).read() != "precious", f"root's file now has {open(victim).read()!r}"


main(scenario)
