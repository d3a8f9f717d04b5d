#!/usr/bin/env python3
"""A donor counts, and vouches for, files that were copied into its folder and have not reached the disk. A power cut then loses the last copies.

Promise (D1, C5, A13): a copy counts only once it is verified and synced, a power cut loses no reported slice, and `leave` spares a last copy.
Cause: Store.restore (internal/store/restore.go) syncs only the folder, and Store.reread (recover.go) nothing, before calling a file durable.
The owner moves a stopped donor to another disk with `cp -a`, and starts it. Another donor leaves on its word. --control runs `sync` after the copy.
Needs root, a loop device and e2fsprogs."""
from lib import *
import fcntl, lib, struct


def sh(*args):
    if (done := subprocess.run(args, capture_output=True, text=True)).returncode:
        raise SetUp(f"{args}: {done.stderr}")


def scenario():
    model = generate("m", 3, 30, 1, "--dense", "40kB")
    swarm = Swarm(m=model).start("--unpaced")
    swarm.operator.do("enrol", "--everyone")  # Otherwise no donor is a witness.
    mover, leaver = [swarm.member(name).donate("20MB", "--headroom", "1MB") for name in ("mover", "leaver")]
    need(lambda: swarm.least("m") == 2, 90, "two copies")
    names = leaver.slices()
    swarm.seed.kill()
    mover.kill()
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
    need(lambda: swarm.least("m") == 2, 20, "the moved donor to count")
    left = leaver.do("leave", check=False)
    folder = os.open(drive, os.O_RDONLY)
    fcntl.ioctl(folder, 0x8004587D, struct.pack("I", 2))  # FS_IOC_SHUTDOWN, which writes neither the journal nor the cache.
    os.close(folder)
    age = time.time() - copied
    mover.kill()
    sh("umount", drive)
    sh("mount", "-o", "loop", image, drive)
    sound = lambda d: {n for n in d.slices() if os.path.getsize(f"{d.dir}/donor/slices/{n}") > int(n.split("-")[1])}
    lost = names - sound(mover) - sound(leaver)
    return lost, f"leave: exit {left.returncode}; the power was cut {age:.0f} s after the copy; {len(lost)} of {len(names)} slices are on no donor's disk"


main(scenario)
