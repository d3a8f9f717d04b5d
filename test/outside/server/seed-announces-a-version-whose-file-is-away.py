#!/usr/bin/env python3
"""The guide says: "While the seed is down, the swarm keeps the earlier version of a model that you have replaced."

A model is replaced while `host` is stopped. When `host` starts, the new file's drive is not mounted yet. The seed announces the version that it cannot serve, and
every new chat fails, although three donors have the earlier one. --control leaves the file in place."""
from lib import *


def test():
    op, user = Machine("op"), Machine("user")
    invite = op.init()
    first = generate("v1.gguf")
    op.do("publish", first, "--name", "m", "--no-profile")
    op.start("host", "--new-swarm")
    fill(op, invite)
    op.stop()
    os.mkdir(path("drive"))
    second = generate("drive/v2.gguf", 2)
    replies = reference(first), reference(second)
    op.do("publish", second, "--name", "m", "--no-profile")
    if not CONTROL:
        os.rename(path("drive"), path("away"))
    op.start("host")
    time.sleep(12)
    got = user.chat("m", "--join", invite, patience="20s")
    return got.stdout not in replies, "a new chat " + ("worked" if got.returncode == 0 else "failed: " + last(got.stderr))


main(test)
