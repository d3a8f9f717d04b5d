"""Two trusted donors have a withdrawn model, whose file the operator has deleted. A fifth of the second donor's slices rot unnoticed.
The first is forced to half, which it can reach by deleting only slices that the second has intact.

Control: nothing rots."""
import os
from lib import CONTROL, ROOT, Swarm, main, need
from kits.shrinking import donor, size, small, withdraw


def rot(path):
    before = os.stat(path)
    with open(path, "r+b") as f:
        f.seek(before.st_size // 2)
        byte = f.read(1)[0]
        f.seek(-1, os.SEEK_CUR)
        f.write(bytes([byte ^ 1]))
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def scenario():
    swarm = Swarm(old=small("old", 1)).start("--unpaced")
    forced, other = donors = [donor(swarm, i) for i in range(2)]
    swarm.operator.do("enrol", "--everyone")
    need(lambda: swarm.least("old") == 2, 90, "two copies")
    old = forced.slices()
    withdraw(swarm, donors, "old")
    os.remove(f"{ROOT}/old.gguf")
    rotten = set() if CONTROL else set(sorted(old)[::5])
    for name in rotten:
        rot(f"{other.dir}/donor/slices/{name}")
    done = forced.do("config", "disk", str(size(old) // 2), "--delete-last-copies")
    lost = old - forced.slices() - (other.slices() - rotten)
    return lost, f"{len(lost)} of {len(old)} slices have no sound copy, {len(rotten)} had rotted, and the command said {done.stdout + done.stderr!r}"


main(scenario)
