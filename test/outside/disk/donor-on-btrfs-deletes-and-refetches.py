#!/usr/bin/env python3
"""Another program takes 20 MB of the headroom on a mirror's btrfs disk, once. Does the donor give that room back, and then leave it free?

--control uses ext4. Needs root, a loop device and btrfs-progs."""
import os
import shutil
import time
import lib
from lib import CONTROL, ROOT, SetUp, Swarm, generate, main, need
from kit import member, sh

MB = 10**6


def scenario():
    mkfs, drive, image = "mkfs.ext4" if CONTROL else "mkfs.btrfs", f"{ROOT}/donor", f"{ROOT}/drive.img"
    if not shutil.which(mkfs):
        raise SetUp(f"{mkfs} is not installed")
    os.mkdir(drive)
    sh("truncate", "-s", "8G", image)
    sh(mkfs, "-q", image)
    sh("mount", "-o", "loop", image, drive)
    lib._mounts.append(drive)
    swarm = Swarm(m=generate("m", 4, 50, 1, "--slice", "1MB")).start()
    donor = member("donor", swarm).donate("500MB", "--mirror")
    need(lambda: len(donor.slices()) == swarm.model("m")["slices"], 100, "the donor to have all of the model")
    sh("sync", "-f", drive)
    headroom = shutil.disk_usage(drive).free - MB
    donor.do("config", "headroom", str(headroom))
    held = donor.slices()
    with open(f"{drive}/other", "wb") as other:
        other.write(os.urandom(21 * MB))
    sh("sync", "-f", drive)

    began, deleted, fetched, lacking = time.time(), 0, 0, 0
    while (elapsed := time.time() - began) < 140:
        time.sleep(0.2)
        now = donor.slices()
        deleted, fetched, held = deleted + len(held - now), fetched + len(now - held), now
        if elapsed > 60:
            lacking = max(lacking, headroom - shutil.disk_usage(drive).free)
    return fetched > 20 or lacking > 5 * MB, (f"to free 20 MB, the donor deleted {deleted} slices of 1 MB in 140 s, and fetched {fetched} again; "
                                              f"after the first minute, the headroom lacked up to {lacking / MB:.0f} MB")


main(scenario)
