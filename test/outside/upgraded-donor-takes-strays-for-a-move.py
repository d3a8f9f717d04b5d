#!/usr/bin/env python3
"""A donor whose earlier version once ran without its drive, and so left slices in the mount point, does not miss that drive if its first start after the upgrade is without it.

Promise (A13, D17): a donor without its drive takes no copies and is no witness.
Cause: watchOwnDrive (internal/node/drive.go) takes any slice beside a note with no path to mean that the owner has moved them.
--control leaves out the earlier version's start without the drive. Needs root, KESTREL_CB4B95A and KESTREL_82C33128."""
from lib import *
import lib
from kits.signing import begun_with


def scenario():
    swarm = begun_with("82c33128", lambda: Swarm(first=generate("first", 1, 8, 1, "--dense", "21kB")))  # The last release that talks to the donor's earlier version.
    swarm.start("--unpaced")
    swarm.operator.do("enrol", "--everyone")  # Otherwise no donor is a witness.
    heir = swarm.member("heir")
    point = f"{heir.dir}/donor/slices"
    mount = lambda: subprocess.run(["mount", "--bind", f"{ROOT}/drive", point], check=True)
    tmpfs(f"{ROOT}/drive", "100m")
    os.makedirs(point)
    lib._mounts.append(point)

    def fill():
        heir.donate("20MB", "--headroom", "1MB")
        need(lambda: len(heir.slices()) == 9, 90, "a copy")
        heir.kill()
    heir.command[0] = os.environ["KESTREL_CB4B95A"]
    mount(), fill()
    subprocess.run(["umount", point], check=True)
    if not CONTROL:
        fill()
    swarm.seed.stop(), swarm.tracker.stop()
    heir.command[0] = swarm.operator.command[0] = KESTREL
    swarm.start("--unpaced")
    heir.donate("20MB", "--headroom", "1MB")
    leaver = swarm.member("leaver").donate("20MB")
    swarm.publish("m", generate("m", 1, 12, 2, "--dense", "40kB"))
    need(lambda: swarm.least("m") >= 1, 90, "a copy")
    wait(lambda: swarm.least("m") == 2, 10)
    names = leaver.slices()
    swarm.seed.kill()
    left = leaver.do("leave", "--patience", "10s", check=False, timeout=300)
    mount()
    lost = names - heir.slices() - leaver.slices()
    return lost, f"leave: exit {left.returncode}; {len(lost)} of {len(names)} slices are in no donor's folder"


main(scenario)
