#!/usr/bin/env python3
"""Both versions of a replaced model have been pulled. The saved catalogue is then damaged. Which version answers offline?

With --manifest, the new version's manifest is damaged instead. --control damages nothing."""
from lib import *


def test():
    old, new = generate("old.gguf"), generate("new.gguf", 2)
    operator = swarm(m=old)
    user = Node("user", operator.invite)
    user.do("pull", "--all", "m")
    operator.do("publish", new, "--name", "m")
    time.sleep(1.5)
    user.do("pull", "--all", "m")
    name = user.models()[0]["version"] + "*.manifest" if "--manifest" in sys.argv else "catalog.json"
    operator.stop()
    if not CONTROL:
        os.truncate(glob.glob(f"{user.dir}/chatter/swarms/*/library/{name}")[0], 10)
    done = user.do("run", "m", "hello", "--max-tokens", "8", "--offline", check=False)
    stale = done.stdout == reference(old)
    return stale, f"the chat exited {done.returncode}, {'with' if stale else 'without'} the old version's reply, and said {done.stderr.strip()!r}"


main(test)
