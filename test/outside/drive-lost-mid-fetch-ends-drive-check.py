#!/usr/bin/env python3
"""Fetches that are under way when the drive goes finish in the bare mount point. Those files then turn the check off at every later start without the drive.

Promise (A13, D17, C12): a donor without its drive takes no copies, so mounting the drive hides no last copy.
Cause: Donor.fetch (internal/peer/donor/donor.go) looks for the drive only before it begins, and driveCheck (internal/node/drive.go) takes one file for "the owner has moved them".
--control takes the drive away while the donor is idle. Needs root."""
from lib import *
import lib


def scenario():
    swarm = Swarm(first=generate("first", 1, 8, 1, "--dense", "21kB")).start("--unpaced")
    swarm.operator.do("enrol", "--everyone")  # Otherwise no donor is a witness.
    heir = swarm.member("heir")
    folder = f"{heir.dir}/donor/slices"
    mount = lambda: subprocess.run(["mount", "--bind", f"{ROOT}/drive", folder], check=True)
    tmpfs(f"{ROOT}/drive", "100m")
    os.makedirs(folder)
    mount()
    lib._mounts.append(folder)
    heir.donate("20MB", "--headroom", "1MB", "--max-download", "100kB/s")
    need(lambda: swarm.least("first") == 1, 90, "a copy")
    before = len(heir.slices())
    swarm.publish("second", generate("second", 2, 20, 3, "--dense", "21kB"))
    need(lambda: swarm.least("second") == 1 if CONTROL else len(heir.slices()) > before + 2, 90, "fetches")
    subprocess.run(["umount", "-l", folder], check=True)
    time.sleep(15)
    strays = len(heir.slices())
    say(strays, "slices went into the bare mount point")
    heir.kill()
    heir.donate("20MB", "--headroom", "1MB")  # The machine has restarted, and the drive is late.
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
    return lost, f"{strays} strays; leave: exit {left.returncode}; {len(lost)} of {len(names)} slices are in no donor's folder; {swarm.brief()}"


main(scenario)
