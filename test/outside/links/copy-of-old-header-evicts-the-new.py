#!/usr/bin/env python3
"""A file is imported, the operator changes only the model's header, and the file is then copied into a cache that has no room for
two headers. Does the listed version work offline afterwards, and the replaced one too if the copy has said that the file may go?

--control gives the cache room for both."""
from lib import *


def test():
    old = shutil.copy(f"{SRC}/models/fledgling.gguf", path("old.gguf"))
    raw = open(old, "rb").read()
    at = raw.index(b"general.name") + len(b"general.name") + 12
    open(path("new.gguf"), "wb").write(raw[:at] + b"X" + raw[at + 1:])
    operator = swarm()
    operator.do("publish", old, "--name", "m", "--no-profile")
    user = Node("user", operator.invite)
    mine = shutil.copy(old, path("mine.gguf"))
    user.do("config", "cache", str(len(raw) * 2 if CONTROL else len(raw) + 10))
    user.do("import", "m", mine)
    operator.do("publish", path("new.gguf"), "--name", "m", "--no-profile")
    need(until(lambda: len(user.models()) == 2, 20), "the new version is not listed")
    done = user.do("import", "--copy", "m", mine, check=False)
    os.remove(mine)
    whole = [m["local_slices"] == m["slices"] for m in user.models("--offline")]
    return not whole[0] or not (done.returncode or whole[1]), f"the copy exited {done.returncode}: {last(done)}; whole are {whole}"


main(test)
