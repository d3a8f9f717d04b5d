#!/usr/bin/env python3
"""A donor's `slices` folder is on a drive of its own, and has the last copies. The drive is unmounted for 15 s, during a chat, and mounted again. Needs root.

Control: the drive stays."""
from lib import *
import lib


def scenario():
    swarm = Swarm(m=generate("m", 4, 25)).start()
    a = swarm.member("a")
    drive, at = f"{ROOT}/drive", f"{a.dir}/donor/slices"
    os.makedirs(drive), os.makedirs(at)
    mount = lambda: subprocess.run(["mount", "--bind", drive, at], check=True)
    mount()
    lib._mounts.append(at)
    a.donate("50MB")
    need(lambda: swarm.least("m") == 1, 60, "one copy")
    names = a.slices()
    swarm.seed.stop()
    a.stop()
    a.donate("50MB")
    need(lambda: swarm.least("m") == 1, 60, "one copy")
    if not CONTROL:
        subprocess.run(["umount", "-l", at], check=True)
    swarm.member("c1").do("pull", "m", "--all", "--patience", "15s", check=False)
    if not CONTROL:
        mount()
    back = wait(lambda: swarm.least("m") == 1, 150)
    pull = swarm.member("c2").do("pull", "m", "--all", "--patience", "10s", check=False)
    return pull.returncode, f"the drive has {len(a.slices())} of {len(names)} files; {swarm.brief()}; /healthz {a.problems()}; a pull ends with {pull.returncode}"


main(scenario)
