#!/usr/bin/env python3
"""A spare manifest that rots while its donor runs is not written again, at a withdrawal or at later starts, so a second fault loses the retired version (C9, D18).

Cause: folder.saveSpare (internal/model/metadata/folder.go) verifies a spare only once in each process, and only in a save.
--control restarts the donor between the first fault and the withdrawal."""
import glob
from lib import *


def rot(donor, suffix):
    [path] = [p for p in glob.glob(f"{donor.dir}/donor/**/*{suffix}", recursive=True) if len(os.path.basename(p)) > 64]
    data = bytearray(open(path, "rb").read())
    data[len(data) // 2] ^= 1
    open(path, "wb").write(data)


def restart(donor):
    donor.stop()
    donor.donate("100MB")
    time.sleep(4)


def scenario():
    swarm = Swarm(old=generate("old", 4, 10, 1, "--dense", "40kB")).start()
    donors = [swarm.member(f"d{i}", ip=f"127.26.{i}.1").donate("100MB") for i in (1, 2)]
    need(lambda: swarm.least("old") >= len(donors), 90, "copies")
    names = donors[0].slices()
    rot(donors[0], ".spare")
    if CONTROL:
        restart(donors[0])
    swarm.operator.do("withdraw", "old")
    time.sleep(4)
    if "--restart" in sys.argv:
        restart(donors[0])
    rot(donors[0], ".manifest")
    restart(donors[0])
    done = donors[1].do("leave", "--patience", "15s", check=False)
    say(done.returncode, done.stderr[-300:])
    found = histogram(donors, names)
    return set(found) != {1}, f"slices by copies after the leave: {found}"


main(scenario)
