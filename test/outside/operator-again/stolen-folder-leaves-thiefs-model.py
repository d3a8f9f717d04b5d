#!/usr/bin/env python3
"""A friend with a named invite, as every friend of `kestrel share` has, is online while the operator runs `rotate-key --stolen-folder`. The tracker hangs up
without passing the new catalogue on, so the thief's model goes on answering to its bare name. --control uses the public invite."""
from lib import *


def test():
    op, thief, friend = Machine("op"), Machine("thief"), Machine("friend")
    invite = op.init()
    file, evil = generate("m.gguf"), generate("evil.gguf", 2)
    op.do("publish", file, "--name", "m", "--no-profile")
    op.start("host", "--new-swarm")
    friend.do("join", invite if CONTROL else op.do("invite", "friends"))
    friend.start("serve")
    friend.do("pull", "--all", "m")
    shutil.copytree(op.file("operator"), thief.file("operator"), ignore=shutil.ignore_patterns("root.pem"))
    thief.start("seed", "--advertise", f"127.0.0.1:{thief.port + 1}")
    thief.do("publish", evil, "--name", "m", "--no-profile")
    need(wait(lambda: friend.chat("m").stdout == reference(evil), 20), "the thief's model never answered")
    op.do("rotate-key", "--stolen-folder")
    time.sleep(5)
    op.stop()
    op.start("host")
    heard = wait(lambda: friend.version("chatter") == op.signed()["version"], 30)
    done = friend.chat("m")
    thiefs = done.stdout == reference(evil)
    return thiefs, f"the friend has heard of the theft: {heard}; `run m` gave the thief's reply: {thiefs}, and said: {last(done.stderr)}"


main(test)
