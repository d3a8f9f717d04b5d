#!/usr/bin/env python3
"""`import --copy` of the listed version's file, with a cache that has room for it, should copy that version and touch nothing else.

The user has imported version 1 in place. The operator replaces it with retrained weights that have the same header. The user copies
the new file. The copy then takes on version 1 too, which that file does not have, and fails for lack of room.
With --control version 1 was never imported."""
from lib import *


def check():
    old, new = model(seed=1), model(seed=2)
    operator, member = swarm(m=old)
    node, size = member(), os.path.getsize(new)
    node.do("config", "cache", str(size * 3 // 2))
    if not CONTROL:
        node.do("import", "m", shutil.copy(old, f"{TMP}/old.gguf"))
    operator.do("publish", new, "--name", "m")
    time.sleep(4)
    done = node.do("import", "--copy", "m", shutil.copy(new, f"{TMP}/new.gguf"), check=False)
    return bool(done.returncode), f"the copy exited {done.returncode}: {(done.stderr + done.stdout).strip()[-300:]}"


main(check)
