#!/usr/bin/env python3
"""The guide says: "While the seed is down, the swarm keeps the earlier version of a model that you have replaced."

The server is paused, and a second tracker keeps the swarm going. A `publish` waits for the seed, and the server is then stopped. `invite` sends the new
version to the second tracker, and every new chat fails, although three donors have the earlier version. hosting.Interim leaves out the catalogue that
the paused seed has saved only while the seed's folder is locked. --control stops the server before the publish, with no pause."""
from lib import *


def test():
    op, second, user = Machine("op"), Machine("second"), Machine("user")
    invite = op.init()
    first = generate("v1.gguf")
    op.do("publish", first, "--name", "m", "--no-profile")
    op.start("host", "--new-swarm")
    second.start("tracker", "--join", invite)
    op.do("trackers", "--add", f"{second.started['id']}@127.0.0.1:{second.port}")
    invite = op.do("invite")
    for i in range(3):
        Machine(f"donor{i}").start("donate", "--disk", "10MB", "--join", invite)
    need(wait(lambda: "ready to announce" in op.attempt("status").stdout, 90, 1), "the donors did not get three copies")
    need(wait(lambda: not second.health(), 60), "the second tracker did not catch up")

    op.stop() if CONTROL else op.do("pause")
    op.do("publish", generate("v2.gguf", 2), "--name", "m", "--no-profile", "--despite-pause")
    time.sleep(4)
    if not CONTROL:
        op.stop()
    need(Machine("early").chat("m", "--join", invite).stdout == reference(first), "a chat failed before the invite was made")
    op.do("invite", "bob", "--despite-pause")
    time.sleep(2)
    got = user.chat("m", "--join", invite, patience="20s")
    return got.stdout != reference(first), "a new chat " + ("got the earlier version" if got.returncode == 0 else "failed: " + last(got.stderr))


main(test)
