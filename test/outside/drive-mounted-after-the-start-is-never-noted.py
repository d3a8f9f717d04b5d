#!/usr/bin/env python3
"""A donor notes its drive only at its start. If the drive comes a moment later, as one that is mounted at login does, the donor can run on it for months and not miss it.

Promise (A13, D17): a donor without its drive takes no copies, and `leave` then deletes nothing. The journal excepts only a donor that has never run with its drive.
Cause: StartDonor (internal/node/donor.go) calls noteOwnDrive once. The check of each second never notes anything.
With --leave, the owner runs `leave` without the drive. --control mounts the drive before the first start. Needs root."""
from lib import *
import lib


def scenario():
    swarm = Swarm().start("--unpaced")
    swarm.operator.do("enrol", "--everyone")  # Otherwise no donor is a witness.
    heir, point = swarm.member("heir"), f"{ROOT}/mnt"
    mount = lambda: subprocess.run(["mount", "--bind", f"{ROOT}/drive", point], check=True)
    tmpfs(f"{ROOT}/drive", "100m")
    os.makedirs(point), os.makedirs(f"{heir.dir}/donor")
    os.symlink(point, f"{heir.dir}/donor/slices")
    lib._mounts.append(point)
    if CONTROL:
        mount()
    heir.donate("20MB", "--headroom", "1MB")
    if not CONTROL:
        mount()
    swarm.publish("first", generate("first", 1, 8, 1, "--dense", "21kB"))
    need(lambda: swarm.least("first") == 1, 90, "a copy")
    time.sleep(5)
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
    left = leaver.do("leave", "--patience", "20s", check=False, timeout=300)
    mount()
    time.sleep(25)
    lost = names - heir.slices() - leaver.slices()
    return lost, f"leave: exit {left.returncode}; {len(lost)} of {len(names)} slices are in no donor's folder; {swarm.brief()}"


main(scenario)
