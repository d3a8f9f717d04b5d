#!/usr/bin/env python3
"""The cache shares one model's files with the same owner's donor, so deleting them frees nothing. A pull cannot fit on the disk.
Is it refused before it evicts another model?

With --control, the donor's model has not been pulled into the cache."""
from lib import *


def test():
    donated, kept, large = generate("donated.gguf", 1, 4, 32), generate("kept.gguf", 2), generate("large.gguf", 3, 4, 32)
    operator = swarm("operator", "--unpaced", donated=donated)
    tmpfs("disk", "25m")
    user = Node("disk/user", operator.invite)
    user.do("config", "headroom", "0")
    user.start("donate", "--disk", "20MB")
    count = user.models()[0]["slices"]
    need(until(lambda: len(user.slices("donor")) == count, 90), "the donor did not fill")
    user.stop()
    if not CONTROL:
        user.do("pull", "--all", "donated")
    operator.do("publish", kept, "--name", "m")
    operator.do("publish", large, "--name", "large")
    time.sleep(1.5)
    user.do("pull", "--all", "m")
    local = lambda: next(m["local_slices"] for m in user.models() if m["name"] == "m")
    before = local()
    done = user.do("pull", "--all", "large", check=False)
    return done.returncode and local() < before, f"the pull exited {done.returncode}, saying {last(done)!r}; {local()} of the other model's {before} slices are left"


main(test)
