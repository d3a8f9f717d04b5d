#!/usr/bin/env python3
"""An operator restores a model's file to a drive that refuses the writes for a moment. The seed notices, and proves nothing. It is then
restarted, and the only donor leaves. Is the model still on some disk after the drive has been unmounted cleanly and mounted again?

The drive is thinly provisioned, and its pool is full during the restore. --control leaves out the restart.
Needs root, a loop device and e2fsprogs."""
import os
import subprocess
import lib
from lib import CONTROL, ROOT, SetUp, Swarm, generate, last, main, need, say, tmpfs
from kit import digest, member, sh


def scenario():
    pool, drive = f"{ROOT}/pool", f"{ROOT}/drive"
    backup, image, file = generate("m", 4, 16, 1, "--slice", "100kB"), f"{pool}/drive.img", f"{drive}/m.gguf"
    right = digest(backup)
    tmpfs(pool, "80m")
    os.mkdir(drive)
    sh("truncate", "-s", "64M", image)
    sh("mkfs.ext4", "-q", "-b", "4096", "-E", "lazy_itable_init=0,lazy_journal_init=0", image)
    sh("fallocate", "-l", "64M", image)
    sh("mount", "-o", "loop", image, drive)
    lib._mounts.insert(0, drive)
    sh("cp", backup, file)
    swarm = Swarm(m=file).start()
    donor = member("donor", swarm).donate("100MB", "--mirror")
    total = need(lambda: len(donor.slices()) == swarm.model("m")["slices"] and len(donor.slices()), 90, "the donor to have all of the model")

    swarm.seed.stop()
    os.remove(file)
    sh("sync", "-f", drive)
    sh("fstrim", drive)  # Only the free blocks need room in the pool.
    subprocess.run(["dd", "if=/dev/zero", f"of={pool}/filler", "bs=4k"], capture_output=True)
    sh("mv", backup, file)
    swarm.start_seed()
    first = donor.do("leave", "--patience", "10s", check=False)
    say(f"the first leave exits {first.returncode}: {last(first.stderr)}")
    if len(donor.slices()) < total:
        raise SetUp("the seed met no write error")
    os.remove(f"{pool}/filler")

    if not CONTROL:
        swarm.seed.stop()
        swarm.start_seed()
    second = donor.do("leave", "--patience", "10s", check=False)
    swarm.seed.stop()
    sh("umount", drive)
    sh("mount", "-o", "loop", image, drive)
    sound, kept = digest(file) == right, len(donor.slices())
    return not sound and kept < total, (f"the second leave exits {second.returncode}, and the donor keeps {kept} of {total} slices; "
                                        f"after a clean remount the seed's file is {'sound' if sound else 'damaged'}")


main(scenario)
