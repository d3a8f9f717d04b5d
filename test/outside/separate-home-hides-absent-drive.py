#!/usr/bin/env python3
"""If the data folder is on another file system than the drive's mount point (a separate /home or /var), nothing notices that the drive is away.

Promise (A13, D17, C12): a donor without its drive takes no copies, and `leave` then deletes nothing.
Cause: node.CheckDrive (internal/node/drive.go) asks only whether the slices are on the data folder's file system. A bare /mnt/drive is not, when /home is separate.
The donor takes copies into the bare mount point and is a witness, and the drive then hides the last copies.
With --leave, the owner runs `leave` without the drive, and is thanked while the drive has the last copies.
--control puts the data folder on the mount point's file system. Needs root."""
from lib import *
import lib


def scenario():
    swarm = Swarm(first=generate("first", 1, 8, 1, "--dense", "21kB")).start("--unpaced")
    swarm.operator.do("enrol", "--everyone")  # Otherwise no donor is a witness.
    if not CONTROL:
        tmpfs(f"{ROOT}/heir", "100m")
    heir, point = swarm.member("heir"), f"{ROOT}/mnt"
    mount = lambda: subprocess.run(["mount", "--bind", f"{ROOT}/drive", point], check=True)
    tmpfs(f"{ROOT}/drive", "100m")
    os.makedirs(point)
    os.makedirs(f"{heir.dir}/donor")
    os.symlink(point, f"{heir.dir}/donor/slices")
    mount()
    lib._mounts.append(point)
    heir.donate("20MB", "--headroom", "1MB")
    need(lambda: swarm.least("first") == 1, 90, "a copy")
    heir.kill()
    subprocess.run(["umount", point], check=True)
    if "--leave" in sys.argv:
        swarm.seed.kill()
        left = heir.do("leave", "--patience", "10s", check=False)
        last = [n for n in os.listdir(f"{ROOT}/drive") if not n.startswith(".")]
        return left.returncode == 0, f"leave: exit {left.returncode}, {left.stderr.strip()!r}; the drive has {len(last)} last copies"
    heir.donate("20MB", "--headroom", "1MB")
    leaver = swarm.member("leaver").donate("20MB")
    swarm.publish("m", generate("m", 3, 30, 2, "--dense", "40kB"))
    need(lambda: swarm.least("m") >= 1, 90, "a copy")
    wait(lambda: swarm.least("m") == 2, 20)
    names = leaver.slices()
    swarm.seed.kill()
    left = leaver.do("leave", "--patience", "10s", check=False, timeout=300)
    mount()
    time.sleep(30)
    lost = names - heir.slices() - leaver.slices()
    return lost, f"leave: exit {left.returncode}; {len(lost)} of {len(names)} slices are in no donor's folder; {swarm.brief()}"


main(scenario)
