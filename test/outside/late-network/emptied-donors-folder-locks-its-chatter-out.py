#!/usr/bin/env python3
"""C1: what was fetched works with every other machine gone, after a restart.

A volunteer stops donating, deletes the donor's folder and the files on its drive (`rm DRIVE/*`, which spares a hidden file), and links
the chatter's slices to that drive. A pull is accepted and fills it. Every later command is refused, although the drive has only the chatter's
own slices. With --control the drive never was a donor's."""
from oplib import *
import glob


def test():
    op, user = Machine("op"), Machine("user")
    invite, model = op.init(), generate("m.gguf")
    op.do("publish", model, "--name", "m", "--no-profile")
    op.start("host", "--new-swarm")
    user.do("join", invite)
    os.mkdir(path("drive"))
    if not CONTROL:
        os.makedirs(user.file("donor"), exist_ok=True)
        os.symlink(path("drive"), user.file("donor", "slices"))
        user.start("donate", "--disk", "1GB")
        need(wait(lambda: len(glob.glob(path("drive", "*"))) > 5, 60), "the donor fetched nothing")
        user.stop()
        shutil.rmtree(user.file("donor"))
        for name in glob.glob(path("drive", "*")):
            os.remove(name)
    os.makedirs(user.file("chatter"), exist_ok=True)
    shutil.rmtree(user.file("chatter", "slices"), ignore_errors=True)
    os.symlink(path("drive"), user.file("chatter", "slices"))
    pulled = user.attempt("pull", "m", "--all")
    if pulled.returncode:
        return False, "the pull was refused before it fetched anything: " + last(pulled.stderr)
    op.stop()
    got = user.chat("m", "--offline")
    return got.stdout != reference(model), "after a pull that succeeded, the chat " + ("worked" if got.returncode == 0 else "failed: " + last(got.stderr))


main(test)
