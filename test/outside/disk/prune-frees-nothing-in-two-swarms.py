#!/usr/bin/env python3
"""Two swarms publish the same file, and both withdraw it. Does `rm --withdrawn` in each of them free it?

With --control, the second swarm has another file."""
from lib import *


def test():
    model = generate("m.gguf")
    a, b = swarm("a", m=model), swarm("b", m=generate("other.gguf", 2) if CONTROL else model)
    user = Node("user", a.invite)
    user.do("join", b.invite)
    for each in (a, b):
        user.do("pull", "--all", "m", "--join", each.invite)
        each.do("withdraw", "m")
    time.sleep(1.5)
    said = [user.do("rm", "--withdrawn", "--join", each.invite).stdout.splitlines()[0] for each in (a, b, a)]
    return user.slices(), f"rm --withdrawn said {said}, and {len(user.slices())} slices are left"


main(test)
