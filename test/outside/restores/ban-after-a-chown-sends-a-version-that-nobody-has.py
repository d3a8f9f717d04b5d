#!/usr/bin/env python3
"""The seed is down, so a new version waits for it. The operator runs `chown -R` on the data folder, and then bans a network. The donors have the earlier
version, so a chat must still work.

Control: there is no `chown`."""
import os
import subprocess
from lib import CONTROL, Swarm, last, main, say
from kits.signing import await_copies, reply_of, small


def scenario():
    v1 = small("v1", 1)
    swarm = Swarm(m=v1).start()
    op = swarm.operator
    [swarm.member(f"donor{i}").donate("50MB") for i in range(3)]
    await_copies(op, "m")
    swarm.seed.stop()
    swarm.publish("m", small("v2", 2))
    if not CONTROL:
        subprocess.run(["chown", "-R", str(os.getuid()), op.dir], check=True)
    say(op.do("ban", "198.51.100.0/24").stderr)
    chat = swarm.member("user").chat("m", "--patience", "15s")
    return chat.stdout != reply_of(v1), "with the seed still down, the chat " + (f"failed: {last(chat.stderr)}" if chat.returncode else "worked")


main(scenario)
