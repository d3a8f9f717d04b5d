#!/usr/bin/env python3
"""A donor whose slices were once on a linked drive, and whose whole folder has been moved with every slice, takes no copy and is no witness, for good.

Promise (A6, D4, D17, C13): repairs go to a donor with room, and `leave` deletes a slice once another donor has it.
Cause: node.CheckDrive (internal/node/drive.go) goes by donor/slices-on-own-drive alone, which moves with the folder. Only the log says so: /healthz gives 200,
and the tracker counts the donor's copies, so it orders no other.
Here the owner moves the data folder onto the drive that has the slices. --control leaves it where it was. Needs root."""
from lib import *


def scenario():
    swarm = Swarm(first=generate("first", 1, 8, 1, "--dense", "21kB")).start("--unpaced")
    swarm.operator.do("enrol", "--everyone")  # Otherwise no donor is a witness.
    moved, leaver, drive = swarm.member("moved"), swarm.member("leaver").donate("20MB"), f"{ROOT}/drive"
    tmpfs(drive, "100m")
    os.makedirs(f"{drive}/slices"), os.makedirs(f"{moved.dir}/donor")
    os.symlink(f"{drive}/slices", f"{moved.dir}/donor/slices")
    moved.donate("20MB", "--headroom", "1MB")
    need(lambda: swarm.least("first") == 2, 90, "two copies")
    moved.kill()
    if not CONTROL:
        subprocess.run(["mv", moved.dir, f"{drive}/data"], check=True)
        moved.dir = moved.command[2] = f"{drive}/data"
    moved.donate("20MB", "--headroom", "1MB")
    swarm.publish("m", generate("m", 1, 12, 2, "--dense", "40kB"))
    need(lambda: swarm.least("m") >= 1, 90, "a copy")
    fills = wait(lambda: swarm.least("m") == 2, 20)
    before = f"{swarm.brief()}; healthz {moved.healthz()}"
    swarm.seed.kill()
    left = leaver.do("leave", "--patience", "20s", check=False)
    spare = leaver.slices() & moved.slices()
    return not fills or left.returncode, f"{before}; leave: exit {left.returncode}, keeping {len(spare)} slices that the moved donor has: {left.stderr.strip()[-250:]!r}"


main(scenario)
