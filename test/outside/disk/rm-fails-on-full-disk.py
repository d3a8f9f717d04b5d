#!/usr/bin/env python3
"""A model was imported in place, and a new version that shares some of its weights was pulled. Another model has been withdrawn.
The disk is full. Does `rm --withdrawn` free it?

--control leaves out the import."""
from lib import *


def test():
    first, other = generate("first.gguf"), generate("other.gguf", 2)
    second = shutil.copy(first, path("second.gguf"))
    with open(second, "r+b") as f:
        f.seek(-1000, 2)
        f.write(b"changed!")
    operator = swarm(m=first, other=other)
    disk = tmpfs("disk", "40m")
    user = Node("disk/user", operator.invite)
    user.do("config", "headroom", "0")
    user.do("pull", "--all", "other")
    user.do("pull", "--all", "m") if CONTROL else user.do("import", "m", shutil.copy(first, path("mine.gguf")))
    operator.do("publish", second, "--name", "m")
    operator.do("withdraw", "other")
    time.sleep(1.5)
    user.do("pull", "--all", "m")
    before = len(user.slices())
    subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=4k"], capture_output=True)
    done = user.do("rm", "--withdrawn", check=False)
    freed = before - len(user.slices())
    return freed < 60, f"rm --withdrawn exited {done.returncode}, said {last(done)!r}, and deleted {freed} slices"


main(test)
