#!/usr/bin/env python3
"""G15 says that nodes refuse a change made in a folder that is behind, and `join` that a stale invite never displaces a good one.

A swarm moves to a new server with a new tracker, and the root key removes the old tracker. The old server is later switched on, and one change is signed
on it. A volunteer of the new server joins again with its old invite, while that server is restarting. From then on it dials only the removed tracker, even after
the real one is back, so it hears of no new version, ban or theft. VetInvite in datadir/join.go raises the stale invite's epoch above the swarm's, and
nothing ever lowers it. --control keeps the new server running meanwhile."""
from lib import *


def test():
    old, new, user = Machine("old"), Machine("new"), Machine("user")
    stale = old.init()
    first, second = generate("v1.gguf"), generate("v2.gguf", 2)
    old.do("publish", first, "--name", "m", "--no-profile")
    shutil.copytree(old.file("operator"), new.file("operator"))
    removed = old.signed()["charter"]["trackers"][0]["id"]
    new.start("host")
    new.do("trackers", "--add", f"{new.started['id']}@127.0.0.1:{new.port}")
    new.do("trackers", "--remove", removed)
    new.stop()
    new.start("host")
    user.do("join", new.do("invite"))
    need(user.chat("m").stdout == reference(first), "the first chat failed")

    old.start("host")
    old.do("invite", "bob")
    if not CONTROL:
        new.stop()
    user.attempt("join", stale)
    if not CONTROL:
        new.start("host")

    new.do("publish", second, "--name", "m", "--no-profile")
    need(Machine("newcomer").chat("m", "--join", new.do("invite"), patience="30s").returncode == 0, "a newcomer cannot chat")
    time.sleep(10)
    got = user.chat("m")
    if got.stdout == reference(second):
        return False, "the volunteer got the new version"
    return True, f"with the real tracker back, the volunteer {'got the replaced version' if got.stdout == reference(first) else 'failed'}: {last(got.stderr)}"


main(test)
