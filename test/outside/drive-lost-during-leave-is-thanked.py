#!/usr/bin/env python3
"""If the drive goes while `leave` is handing over, `leave` reports success and deletes the donor's key and manifests, though the drive has the last copies.

Promise (D17, A13): `leave` keeps any slice that exists nowhere else, and says so. Told that all is done, the owner may wipe the drive.
Cause: runLeave (cmd/kestrel/leave.go) calls node.CheckDrive only before the hand-over, which can take hours. RemoveDonor then finds an empty folder.
--control leaves the drive mounted. Needs root."""
from lib import *
import lib


def scenario():
    swarm = Swarm(m=generate("m", 3, 30, 2, "--dense", "40kB")).start("--unpaced")
    swarm.operator.do("enrol", "--everyone")  # Otherwise no donor is a witness.
    leaver, drive = swarm.member("leaver"), f"{ROOT}/drive"
    folder = f"{leaver.dir}/donor/slices"
    tmpfs(drive, "100m")
    os.makedirs(folder)
    subprocess.run(["mount", "--bind", drive, folder], check=True)
    lib._mounts.append(folder)
    leaver.donate("20MB", "--headroom", "1MB")
    need(lambda: swarm.least("m") == 1, 90, "a copy")
    names = leaver.slices()
    swarm.seed.kill()
    leaver.kill()
    heir = swarm.member("heir").donate("500kB")  # It has room for a quarter.
    leave = leaver.spawn("leave")
    need(lambda: len(leaver.slices()) < len(names), 40, "the first deletions")
    if not CONTROL:
        subprocess.run(["umount", "-l", folder], check=True)
    code = leave.wait(80)
    only = (names - heir.slices()) & set(os.listdir(drive))
    return code == 0 and only, f"leave: exit {code}, {leaver.log().splitlines()[-1]!r}; {len(only)} of {len(names)} slices are only on the drive"


main(scenario)
