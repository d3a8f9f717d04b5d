#!/usr/bin/env python3
"""A model that has been chatted with once is then imported in place. Does it run under a cache that is smaller than its dense weights?

--control leaves out the first chat."""
from lib import *


def test():
    model = generate("m.gguf", 1, 4, 16, "1MB")
    operator = swarm(m=model)
    user = Node("user", operator.invite)
    need(CONTROL or user.chat(model) == "right", "the first chat failed")
    user.do("import", "m", shutil.copy(model, path("mine.gguf")))
    got = user.chat(model, "--cache", "500kB")
    said = user.do("config", "cache", "500kB", check=False)
    return got != "right" or said.returncode, f"the chat gave {got!r}; config cache exited {said.returncode}: {last(said)}"


main(test)
