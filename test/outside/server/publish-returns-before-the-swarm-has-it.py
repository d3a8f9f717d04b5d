#!/usr/bin/env python3
"""G1: `publish` replaces a model in a running swarm at once. B7: a new conversation gets the newest version.

`publish` prints "Published", and a conversation that begins after that gets the replaced version, as confirmed, and keeps it to its end. The command only writes a file, which
the seed polls four times a second. --control waits a second."""
from lib import *


def test():
    op, user = Machine("op"), Machine("user")
    invite = op.init()
    op.start("host", "--new-swarm")
    user.start("serve", "--join", invite)
    stale = 0
    for i in range(11):
        op.do("publish", generate(f"v{i}.gguf", i + 1), "--name", "m", "--no-profile")
        if CONTROL or i == 0:
            time.sleep(1)
        answer = api_chat(user, "m")
        said = answer.get("kestrel")
        if not said:
            return True, f"a conversation that began after publish had returned failed: {answer}"
        stale += said["confirmed"] and not op.signed()["models"][0]["manifest"].startswith(said["version"].split("@")[1])
        time.sleep(0.6)
    return stale, f"{stale} of 10 conversations that began after publish had returned got the replaced version, as confirmed"


main(test)
