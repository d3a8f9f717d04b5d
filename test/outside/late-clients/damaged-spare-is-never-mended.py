#!/usr/bin/env python3
"""A donor never writes a damaged spare copy of a manifest again, so two faults, however far apart, lose a retired version.

Promise (C9, D18): a damaged manifest is taken from its spare, and a donor keeps a withdrawn model's last copy for a week.
The spare rots while the model is still listed. The donor restarts, and the model is withdrawn. Later the manifest rots too.
The donor is then no witness for its sound slices, so another donor cannot leave. With --leave it cannot leave itself, even after a `discard`.
Cause: folder.saveSpare (internal/model/metadata/folder.go) only asks whether the file exists, and only a chatter calls RewriteIfDamaged.
--control damages the two files in the other order."""
import glob
from lib import *


def rot(donor, suffix):
    donor.stop()
    [path] = [p for p in glob.glob(f"{donor.dir}/donor/**/*{suffix}", recursive=True) if len(os.path.basename(p)) > 64]
    data = bytearray(open(path, "rb").read())
    data[len(data) // 2] ^= 1
    open(path, "wb").write(data)
    donor.donate("100MB")
    time.sleep(5)


def scenario():
    first, second = (".manifest", ".spare") if CONTROL else (".spare", ".manifest")
    swarm = Swarm(old=generate("old", 4, 10, 1, "--dense", "40kB")).start()
    donors = [swarm.member(f"d{i}", ip=f"127.26.{i}.1").donate("100MB") for i in (1, 2)]
    need(lambda: swarm.least("old") >= len(donors), 90, "copies")
    names = donors[0].slices()
    rot(donors[0], first)
    swarm.operator.do("withdraw", "old")
    time.sleep(4)
    rot(donors[0], second)
    if "--leave" in sys.argv:
        swarm.operator.do("discard")
    done = donors["--leave" not in sys.argv].do("leave", "--patience", "15s", check=False)
    say(done.returncode, done.stderr[-500:])
    found = histogram(donors, names)
    return set(found) != {1}, f"slices by copies after the leave: {found}"


main(scenario)
