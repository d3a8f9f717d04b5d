#!/usr/bin/env python3
"""Both versions of a replaced model have been pulled. The saved catalogue is then lost, but its spare copy is sound. Which version answers offline?

With --unreadable, reading it fails instead. --control cuts the file short, which the spare copy mends."""
from disklib import *


def test():
    old, new = generate("old.gguf"), generate("new.gguf", 2)
    operator = swarm(m=old)
    user = Node("user", operator.invite)
    user.do("pull", "--all", "m")
    operator.do("publish", new, "--name", "m")
    time.sleep(1.5)
    user.do("pull", "--all", "m")
    operator.stop()
    catalogue = glob.glob(f"{user.dir}/chatter/swarms/*/library/catalog.json")[0]
    os.truncate(catalogue, 10) if CONTROL else os.remove(catalogue)
    if "--unreadable" in sys.argv:
        os.symlink("catalog.json", catalogue)  # Not even root can read a link to itself.
    done = user.do("run", "m", "hello", "--max-tokens", "8", "--offline", check=False)
    stale = done.stdout == reference(old)
    return stale, f"the chat exited {done.returncode}, {'with' if stale else 'without'} the old version's reply, and said {done.stderr.strip()!r}"


main(test)
