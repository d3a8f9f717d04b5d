#!/usr/bin/env python3
"""The operator also signs on a laptop, whose copy of operator/ is old. On the server, v2 is published and alice is enrolled, a backup is made,
and then v3 is published and alice is removed. The server is restored, and one ban is signed before `host` starts. /healthz asks for
`catch-up`, which the operator runs on the laptop. The model must stay at v3, and alice must stay removed.

Control: `catch-up` is run on the server."""
import shutil
from lib import CONTROL, Host, Node, ROOT, SetUp, last, main, need, say
from kits.signing import await_behind, backup, reply_of, small


def scenario():
    v1, v2, v3 = (small(f"v{n}", n) for n in (1, 2, 3))
    op = Host(v1).host("--new-swarm")
    donor = Node("donor", op.invite).donate("50MB")
    laptop = Node("laptop")
    shutil.copytree(f"{op.dir}/operator", f"{laptop.dir}/operator")
    op.publish(v2)
    op.do("enrol", "alice")
    saved = backup(op, f"{ROOT}/backup")
    op.publish(v3)
    op.do("enrol", "--remove", "alice")
    op.await_heard([donor])
    user = Node("user", op.invite)
    if user.chat("m").stdout != reply_of(v3):
        raise SetUp("v3 does not answer")
    op.kill()
    op.restore(saved)
    op.do("ban", "198.51.100.0/24")
    op.host()
    await_behind(op)
    done = (op if CONTROL else laptop).do("catch-up", check=False)
    if done.returncode:  # To refuse is sound, if the step that it names works.
        if "in a folder that has signed" not in done.stderr:
            raise SetUp(last(done.stderr))
        done = op.do("catch-up")
    say(done.stdout)
    need(lambda: donor.catalogue("donor")["access"].get("banned_networks"), 60, "the donor to get the joined catalogue")
    chat = user.chat("m")
    if chat.returncode:
        raise SetUp(last(chat.stderr))
    version = {reply_of(v2): "v2", reply_of(v3): "v3"}.get(chat.stdout)
    enrolled = bool(donor.catalogue("donor")["access"].get("enrolled"))
    return version != "v3" or enrolled, f"after catch-up, a chat gets {version}, and alice is {'enrolled again' if enrolled else 'not enrolled'}"


main(scenario)
