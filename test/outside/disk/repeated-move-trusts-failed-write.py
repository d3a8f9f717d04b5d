#!/usr/bin/env python3
"""`export --move` is told that its file could not be written, and says to run it again. The drive recovers, and the second run succeeds.
Are the weights still on some disk after the drive has been unmounted cleanly and mounted again?

The drive is thinly provisioned, and its pool is full during the first run. --control leaves room in the pool.
Needs root, a loop device and e2fsprogs."""
import os
import subprocess
import lib
from lib import CONTROL, ROOT, Host, SetUp, generate, last, main, say, tmpfs
from kit import cached, digest, member, sh


def scenario():
    published = generate("m", 4, 32, 1, "--slice", "100kB")
    host = Host(published).host("--new-swarm")
    user = member("user", host)
    user.do("pull", "--all", "m")
    host.kill()
    pulled = len(cached(user))

    pool, drive = f"{ROOT}/pool", f"{ROOT}/drive"
    image, file = f"{pool}/drive.img", f"{drive}/m.gguf"
    tmpfs(pool, "80m")
    os.mkdir(drive)
    sh("truncate", "-s", "64M", image)
    sh("mkfs.ext4", "-q", "-b", "4096", "-E", "lazy_itable_init=0,lazy_journal_init=0", image)
    sh("fallocate", "-l", "64M", image)
    sh("mount", "-o", "loop", image, drive)
    lib._mounts.insert(0, drive)
    sh("fstrim", drive)  # Only the free blocks need room in the pool.
    if not CONTROL:
        subprocess.run(["dd", "if=/dev/zero", f"of={pool}/filler", "bs=4k"], capture_output=True)

    first = user.do("export", "--move", "--offline", "m", file, check=False)
    say(f"the first move exits {first.returncode}: {last(first.stderr)}")
    if not CONTROL and first.returncode == 0:
        raise SetUp("the first move met no error")
    sh("rm", "-f", f"{pool}/filler")
    second = user.do("export", "--move", "--offline", "m", file, check=False)
    say(f"the second move exits {second.returncode}: {last(second.stdout + second.stderr)}")
    sh("umount", drive)
    sh("mount", "-o", "loop", image, drive)

    sound = digest(file) == digest(published)
    again = user.do("export", "--offline", "m", f"{ROOT}/again.gguf", check=False)
    whole = again.returncode == 0 and digest(f"{ROOT}/again.gguf") == digest(published)
    chat = user.chat("m", "--offline")
    return not whole or (second.returncode == 0 and not sound), (
        f"the second move exits {second.returncode}, and leaves {len(cached(user))} of {pulled} slices in the cache; after a clean remount the file is "
        f"{'sound' if sound else 'damaged'}, the model is {'whole' if whole else 'NOT WHOLE'}, and an offline chat exits {chat.returncode}")


main(scenario)
