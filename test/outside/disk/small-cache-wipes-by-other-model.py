#!/usr/bin/env python3
"""A mistyped --cache is too small for a large model that has been pulled, and `config` refuses it. Does a chat with a small model delete the large one?

--control gives a cap that holds both."""
from lib import *


def test():
    large, small = generate("large.gguf", 1, 4, 16, "1MB"), generate("small.gguf", 2, 2, 8, "20kB")
    operator = swarm(m=large, small=small)
    user = Node("user", operator.invite)
    user.do("pull", "--all", "m")
    before, cap = user.models()[0]["local_slices"], "900MB" if CONTROL else "900kB"
    user.start("serve", "--cache", cap)
    got = user.chat(small, model="small")
    after = user.models()[0]["local_slices"]
    return after < before, f"with a cap of {cap}, a chat with the small model gave {got!r}, and {after} of the large model's {before} slices are left"


main(test)
