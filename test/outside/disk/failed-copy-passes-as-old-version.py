#!/usr/bin/env python3
"""A model has been replaced by a fine-tuned one with the same header. With the network paused, the user runs `import --copy` on the new file,
whose manifest is not here yet. Does the command fail, or else keep the file's weights?

--control leaves the network on."""
from lib import *


def test():
    old = generate("old.gguf")
    new = shutil.copy(old, path("new.gguf"))
    with open(new, "r+b") as f:
        for offset in range(150_000, os.path.getsize(new), 50_000):
            f.seek(offset)
            f.write(b"tuned")
    operator = swarm(m=old)
    user = Node("user", operator.invite)
    user.do("pull", "--all", "m")
    operator.do("publish", new, "--name", "m")
    time.sleep(1.5)
    need(len(user.models()) == 2, "the user has not heard of the new version")
    if not CONTROL:
        user.do("pause")
    before = len(user.slices())
    done = user.do("import", "--copy", "m", new, check=False)
    copied = len(user.slices()) - before
    return done.returncode == 0 and copied < 60, f"import --copy exited {done.returncode}, said {(done.stderr + done.stdout).strip()!r}, and copied {copied} slices"


main(test)
