#!/usr/bin/env python3
"""A donor is told that the files in its folder could not be written. It syncs again 10 s later, which always succeeds, and then vouches for them.

Promise (D1, A13, D17): a copy counts only once it is synced; docs/reference/store.md says that a slice whose sync fails is dropped.
Cause: Store.syncFound (internal/store/foreign.go) only returns the error, and checkDisk tries again. So do WatchFiles and reread. Linux reports a failed write once.
The slices are restored to a thinly provisioned disk whose pool is full. Another donor leaves, and the disk is remounted cleanly. --control leaves room in the pool.
Needs root, a loop device and e2fsprogs."""
from lib import *
import lib


def sh(*args):
    if (done := subprocess.run(args, capture_output=True, text=True)).returncode:
        raise SetUp(f"{args}: {done.stderr}")


def scenario():
    swarm = Swarm(m=generate("m", 3, 30, 1, "--dense", "40kB")).start("--unpaced")
    swarm.operator.do("enrol", "--everyone")  # Otherwise no donor is a witness.
    mover, leaver = [swarm.member(name).donate("20MB", "--headroom", "1MB") for name in ("mover", "leaver")]
    need(lambda: swarm.least("m") == 2, 90, "two copies")
    read = lambda d, n: subprocess.run(["cat", f"{d.dir}/donor/slices/{n}"], capture_output=True).stdout
    genuine = {n: read(leaver, n) for n in leaver.slices()}
    swarm.seed.kill()
    mover.kill()
    pool, folder = f"{ROOT}/pool", f"{mover.dir}/donor/slices"
    tmpfs(pool, "80m")
    image = f"{pool}/drive.img"
    sh("truncate", "-s", "64M", image)
    sh("mkfs.ext4", "-q", "-b", "4096", "-E", "lazy_itable_init=0,lazy_journal_init=0", image)
    sh("fallocate", "-l", "64M", image)
    shutil.rmtree(folder)
    os.mkdir(folder)
    sh("mount", "-o", "loop", image, folder)
    lib._mounts.insert(0, folder)
    for n in genuine:
        open(f"{folder}/{n}", "w").close()
    sh("sync", "-f", folder)
    sh("fstrim", folder)  # Only the free blocks need room in the pool.
    if not CONTROL:
        subprocess.run(["dd", "if=/dev/zero", f"of={pool}/filler", "bs=4k"], capture_output=True)
    for n, data in genuine.items():
        with open(f"{folder}/{n}", "r+b") as f:
            f.write(data)
    mover.donate("20MB", "--headroom", "1MB")
    time.sleep(3)
    say("the donor was told:", re.findall(r"syncing the file of slice [^\n\\]*", mover.log())[:1])
    wait(lambda: sum(swarm.model("m")["by_copies"][2:]), 40)
    counted = sum(swarm.model("m")["by_copies"][2:])
    left = leaver.do("leave", "--patience", "20s", check=False, timeout=300)
    mover.kill()
    sh("umount", folder)
    sh("rm", "-f", f"{pool}/filler")  # A mount writes too.
    sh("mount", "-o", "loop", image, folder)
    lost = [n for n in genuine if not any(n in d.slices() and read(d, n) == genuine[n] for d in (mover, leaver))]
    say("the leaver kept", len(leaver.slices()), "slices; lost:", [n[:12] for n in lost][:5], "; named in failed syncs:", sum(n[:12] in " ".join(re.findall(r"syncing the file of slice (\w+)", mover.log())) for n in lost))
    return lost, f"counted: {counted}; leave: exit {left.returncode}; {len(lost)} of {len(genuine)} slices are sound on no donor's disk"


main(scenario)
