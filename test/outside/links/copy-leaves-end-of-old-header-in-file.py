#!/usr/bin/env python3
"""A file is imported, the operator changes only the model's last token, which lies beyond the header's first slice, and the file is
then copied and deleted. Is the version that the file was still whole?

--control changes the model's name instead, which lies in the first slice."""
from lib import *


def test():
    old = shutil.copy(f"{SRC}/models/fledgling.gguf", path("old.gguf"))
    raw = open(old, "rb").read()
    at = raw.index(b"general.name") + 24 if CONTROL else raw.index(b"tokenizer.ggml.scores") - 9
    open(path("new.gguf"), "wb").write(raw[:at] + b"X" + raw[at + 1:])
    operator = swarm()
    operator.do("publish", old, "--name", "m", "--no-profile")
    user = Node("user", operator.invite)
    mine = shutil.copy(old, path("mine.gguf"))
    user.do("import", "m", mine)
    operator.do("publish", path("new.gguf"), "--name", "m", "--no-profile")
    need(until(lambda: len(user.models()) == 2, 20), "the new version is not listed")
    user.do("import", "--copy", "m", mine)
    os.remove(mine)
    whole = [m["local_slices"] == m["slices"] for m in user.models("--offline")]
    return whole != [True, True], f"after a change at byte {at}, whole are {whole}"


main(test)
