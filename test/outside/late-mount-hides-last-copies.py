#!/usr/bin/env python3
"""A donor that knows that its drive is not mounted takes copies into the bare mount point, and vouches for them. Mounting the drive then hides the last copies.

Promise (A13, D17, C12): `leave` spares a last copy, and a donor stores at most `disk`. The hidden files stay on the system's disk, where no command finds them.
Cause: only `leave` calls node.CheckDrive (internal/node/drive.go). StartDonor does not, and folder.followName (internal/store/disk.go) follows the name both ways.
--control mounts the drive before the donor starts. Needs root."""
from lib import *
import lib


def scenario():
    swarm = Swarm(first=generate("first", 1, 8, 1, "--dense", "21kB")).start("--unpaced")
    swarm.operator.do("enrol", "--everyone")  # Otherwise no donor is a witness.
    heir, leaver = swarm.member("heir"), swarm.member("leaver").donate("20MB")
    folder = f"{heir.dir}/donor/slices"
    mount = lambda: subprocess.run(["mount", "--bind", f"{ROOT}/drive", folder], check=True)
    tmpfs(f"{ROOT}/drive", "100m")
    os.makedirs(folder)
    mount()
    lib._mounts.append(folder)
    heir.donate("20MB", "--headroom", "1MB")
    need(lambda: swarm.least("first") == 2, 90, "two copies")
    heir.kill()
    if not CONTROL:
        subprocess.run(["umount", folder], check=True)
    try:
        heir.donate("20MB", "--headroom", "1MB")
    except SetUp:
        return False, "the donor does not start without its drive"
    swarm.publish("m", generate("m", 3, 30, 2, "--dense", "40kB"))
    need(lambda: swarm.least("m") >= 1, 90, "a copy")
    wait(lambda: swarm.least("m") == 2, 30)
    names = leaver.slices()
    swarm.seed.kill()
    left = leaver.do("leave", "--patience", "15s", check=False, timeout=300)
    if not CONTROL:
        mount()
    time.sleep(45)
    lost = names - heir.slices() - leaver.slices()
    return lost, f"leave: exit {left.returncode}; {len(lost)} of {len(names)} slices are in no donor's folder; {swarm.brief()}"


main(scenario)
