#!/usr/bin/env python3
"""A bad version is staged, and the folder is backed up. The operator stages a corrected file in its place. The server is restored, and `release` is run
before `host`. After `catch-up`, a chat must not get the bad version.

Control: the operator runs `withdraw --staged` before staging the corrected file."""
from lib import CONTROL, Host, Node, ROOT, SetUp, last, main, say
from kits.signing import await_behind, backup, reply_of, small


def scenario():
    v1, bad, corrected = small("v1", 1), small("bad", 2), small("corrected", 3)
    op = Host(v1).host("--new-swarm")
    donor = Node("donor", op.invite).donate("50MB")
    def stage(path):
        return op.do("publish", path, "--name", "m", "--no-profile", "--staged")
    stage(bad)
    saved = backup(op, f"{ROOT}/backup")
    if CONTROL:
        op.do("withdraw", "--staged", "m")
    stage(corrected)
    op.await_heard([donor])
    op.kill()
    op.restore(saved)
    op.do("release", "m")
    op.host()
    await_behind(op)
    say(op.do("catch-up").stdout)
    op.await_heard([donor])
    chat = Node("user", op.invite).chat("m")
    if chat.returncode:
        raise SetUp(last(chat.stderr))
    stale = chat.stdout == reply_of(bad)
    return stale, f"after catch-up, a chat gets {'the version that the operator had given up' if stale else 'a good version'}"


main(scenario)
