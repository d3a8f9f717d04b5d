#!/usr/bin/env python3
"""The guide says that --despite-pause lets the one command use the network, and that volunteers must wait for the pause to end only "if your only tracker is the paused one".

The server is paused, and a second tracker keeps the swarm going. `withdraw --despite-pause` succeeds and says nothing, but sends nothing either. The swarm goes on
serving the model to newcomers, as confirmed (G5). --control runs a `ban` after it, which does announce the catalogue."""
from lib import *


def test():
    op, user = Machine("op"), Machine("user")
    invite = op.init()
    op.do("publish", generate("v1.gguf"), "--name", "m", "--no-profile")
    op.start("host", "--new-swarm")
    second = second_tracker(op, invite)
    invite = op.do("invite")
    fill(op, invite)
    need(wait(lambda: not second.health(), 60), "the second tracker did not catch up")
    op.do("pause")
    done = op.attempt("withdraw", "m", "--despite-pause")
    need(done.returncode == 0, last(done.stderr))
    if CONTROL:
        op.do("ban", "198.51.100.0/24", "--despite-pause")
    time.sleep(15)
    got = user.chat("m", "--join", invite)
    return got.returncode == 0, f"withdraw said {done.stderr!r}, and 15 s later a newcomer's chat " + ("was served" if got.returncode == 0 else "failed: " + last(got.stderr))


main(test)
