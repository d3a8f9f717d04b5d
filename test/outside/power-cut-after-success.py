#!/usr/bin/env python3
"""What publish, import (with --import) or rotate-key (with --rotate) has confirmed must survive a power cut. Needs root and a loop device.

The control syncs the disk before the power goes."""
import glob, os, shutil, sys
from storm import lib


def script(world, control):
    original = lib.synthetic(world, "m", "--layers 4 --experts 16")
    host = world.node("host")
    data, models = lib.Disk(world, host.dir), lib.Disk(world, f"{world.dir}/models")
    host.do("init", f"{host.ip}:{lib.PORT}", check=True)

    def cut_power():
        for disk in (data, models):
            if control:
                disk.sync()
            disk.lose_power()
            disk.remount()

    if "--rotate" in sys.argv:
        host.do("rotate-key", check=True)
        cut_power()
        keys = len(glob.glob(f"{host.dir}/operator/signing-*.pem"))
        return keys != 1, f"the operator's folder has {keys} signing keys"

    path, chatter = shutil.copy(original, models.folder), world.node("chatter")
    chatter.invite = host.do("invite", check=True).stdout.strip()
    if "--import" in sys.argv:
        host.do("publish", original, "--name", "m", "--no-profile", check=True)
        host.start("host", "--new-swarm")
        chatter.do("import", "m", path, check=True)
        host.stop()
        cut_power()
    else:
        host.do("publish", path, "--name", "m", "--no-profile", check=True)
        cut_power()
        host.start("host", "--new-swarm")
    done = chatter.do("run", "m", "hello", "--max-tokens", 2, "--patience", "8s", *["--offline"] * ("--import" in sys.argv))
    size = f"has {os.path.getsize(path)} of {os.path.getsize(original)} bytes" if os.path.exists(path) else "is gone"
    return done.returncode, f"after the power cut the model's file {size}, and a chat exits {done.returncode}"


lib.main(script)
