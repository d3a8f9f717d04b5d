#!/usr/bin/env python3
"""A donor takes its owner's chat weights by hard link and vouches for them before they are synced. If they were just copied there, a power cut loses the last copies.

Promise (D1, C5, A13): a copy counts only once it is verified and synced, and `leave` spares a last copy.
Cause: Store.addHardLink enqueues the file as renamed, and committer.syncAndRename (internal/store/commit.go) skips those. A chatter syncs no file that it finds.
WatchFiles syncs them only at its next round.
A user moves the data folder to a bigger disk with `cp -a`, and begins to donate. Another donor leaves on its word. --control runs `sync` after the copy.
Needs root, a loop device and e2fsprogs."""
from lib import *
import fcntl, lib, struct


def sh(*args):
    if (done := subprocess.run(args, capture_output=True, text=True)).returncode:
        raise SetUp(f"{args}: {done.stderr}")


def scenario():
    swarm = Swarm(m=generate("m", 3, 30, 1, "--dense", "40kB")).start("--unpaced")
    swarm.operator.do("enrol", "--everyone")  # Otherwise no donor is a witness.
    mover, leaver = swarm.member("mover"), swarm.member("leaver").donate("20MB")
    need(lambda: swarm.least("m") == 1, 90, "a copy")
    mover.do("pull", "m", "--all")
    names = leaver.slices()
    swarm.seed.kill()
    image, drive = f"{ROOT}/drive.img", f"{ROOT}/drive"
    os.mkdir(drive)
    sh("truncate", "-s", "200M", image)
    sh("mkfs.ext4", "-q", image)
    sh("mount", "-o", "loop", image, drive)
    lib._mounts.append(drive)
    sh("cp", "-a", mover.dir, drive)
    shutil.rmtree(mover.dir)
    os.symlink(f"{drive}/mover", mover.dir)
    copied = time.time()
    if CONTROL:
        sh("sync", "-f", drive)
    mover.donate("20MB", "--headroom", "1MB")
    leaver.spawn("leave")
    need(lambda: len(leaver.slices()) < len(names) // 2, 25, "the leaver to delete its copies")
    folder = os.open(drive, os.O_RDONLY)
    fcntl.ioctl(folder, 0x8004587D, struct.pack("I", 2))  # FS_IOC_SHUTDOWN, which writes neither the journal nor the cache.
    os.close(folder)
    age = time.time() - copied
    mover.kill()
    sh("umount", drive)
    sh("mount", "-o", "loop", image, drive)
    sound = lambda d: {n for n in d.slices() if os.path.getsize(f"{d.dir}/donor/slices/{n}") > int(n.split("-")[1])}
    lost = names - sound(mover) - sound(leaver)
    return lost, f"the power was cut {age:.0f} s after the copy; {len(lost)} of {len(names)} slices are on no donor's disk"


main(scenario)
