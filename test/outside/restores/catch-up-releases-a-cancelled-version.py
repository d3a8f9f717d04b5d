#!/usr/bin/env python3
"""After the last backup, the operator cancels a faulty staged version and stages a mended one. The server is restored, and the operator runs
`release m` before `host`, and then `catch-up`. The cancelled version must not reach a chat.

Control: `release` is left out."""
from lib import CONTROL, Host, Node, ROOT, SetUp, last, main, say
from kits.signing import await_behind, backup, reply_of, small


def scenario():
    old, faulty, mended = small("v1", 1), small("v2", 2), small("v3", 3)
    op = Host(old).host("--new-swarm")
    donor = Node("donor", op.invite).donate("50MB")
    op.do("publish", faulty, "--name", "m", "--no-profile", "--staged")
    saved = backup(op, f"{ROOT}/backup")
    op.do("withdraw", "--staged", "m")
    op.do("publish", mended, "--name", "m", "--no-profile", "--staged")
    op.await_heard([donor])
    op.kill()
    op.restore(saved)
    if not CONTROL:
        say(op.do("release", "m", check=False).stdout)
    op.host()
    await_behind(op)
    say(op.do("catch-up").stdout)
    op.await_heard([donor])
    chat = Node("user", op.invite).chat("m")
    if chat.returncode:
        raise SetUp(last(chat.stderr))
    back = chat.stdout == reply_of(faulty)
    return back, f"after catch-up, a chat {'gets' if back else 'does not get'} the version that the operator had cancelled"


main(scenario)
