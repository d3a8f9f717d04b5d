#!/usr/bin/env python3
"""The operator replaces one slice of a model, and later goes back to the first version. The user runs `rm --withdrawn` after each change.
Are the weights of the listed version kept?

--control leaves out the first `rm --withdrawn`."""
from lib import *


def test():
    first = generate("first.gguf")
    second = shutil.copy(first, path("second.gguf"))
    with open(second, "r+b") as f:
        f.seek(-1000, 2)
        f.write(b"changed!")
    operator = swarm(m=first)
    user = Node("user", operator.invite)
    user.do("pull", "--all", "m")
    operator.do("publish", second, "--name", "m")
    time.sleep(1.5)
    user.do("pull", "--all", "m")
    if not CONTROL:
        user.do("rm", "--withdrawn")
    operator.do("publish", first, "--name", "m")
    time.sleep(1.5)
    need(len(user.models()) == 2, "the user has not heard of the rollback")
    before = len(user.slices())
    said = last(user.do("rm", "--withdrawn"))
    after = len(user.slices())
    return after < before - 1, f"the two versions differ in one slice; rm --withdrawn said {said!r} and left {after} of {before} slices"


main(test)
