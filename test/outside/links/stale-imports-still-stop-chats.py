#!/usr/bin/env python3
"""A model is imported from six files, each of which is then overwritten. Do chats, a pull and an export still work beside the seed?

--control overwrites nothing."""
from lib import *


def test():
    model, other = generate("m.gguf", 1), generate("other.gguf", 2)
    operator = swarm(m=model)
    got = {}
    for how in ("chat", "serve", "pull", "export"):
        user = Node(how, operator.invite)
        if how == "serve":
            user.start("serve")
        files = [shutil.copy(model, path(f"{how}{i}.gguf")) for i in range(6)]
        for file in files:
            user.do("import", "m", file)
        for file in [] if CONTROL else files:
            shutil.copy(other, file)
        if how == "pull":
            user.do("pull", "--all", "m")
        if how == "export":
            done = user.do("export", "m", path("out.gguf"), check=False)
            got[how] = "right" if not done.returncode and open(path("out.gguf"), "rb").read() == open(model, "rb").read() else last(done)
        else:
            got[how] = user.chat(model, *["--offline"] * (how == "pull"))
    return set(got.values()) != {"right"}, str(got)


main(test)
