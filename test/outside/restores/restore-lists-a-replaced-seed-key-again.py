#!/usr/bin/env python3
"""The operator wants to end the only seed's key. `seeds --remove` refuses, and says to delete seed/identity.key, which works. The operator backs
up operator/ again, as the guide asks after each change. It asks for no new copy of identity.key. After a restore, the swarm must not trust the
ended key again.

Control: the new identity.key is backed up too."""
import os
import shutil
from lib import CONTROL, Host, Node, ROOT, SetUp, main, say, wait
from kits.signing import backup, small


def scenario():
    op = Host(small("v1", 1)).host("--new-swarm")
    saved = backup(op, f"{ROOT}/backup")
    donor = Node("donor", op.invite).donate("50MB")
    [ended] = op.catalogue("operator")["seeds"]
    advice = op.do("seeds", "--remove", ended, check=False).stderr
    say(advice)
    op.stop()
    if "deleting seed/identity.key" in advice:
        os.remove(f"{op.dir}/seed/identity.key")
    before = op.catalogue("operator")["seeds"]
    op.host()
    wait(lambda: op.catalogue("operator")["seeds"] != before, 60)  # A seed with another id first hears from the swarm.
    op.await_heard([donor])
    if ended in donor.catalogue("donor")["seeds"]:
        raise SetUp("the key was not replaced")
    shutil.copytree(f"{op.dir}/operator", f"{saved}/operator", dirs_exist_ok=True)
    if CONTROL:
        backup(op, saved)
    op.kill()
    op.restore(saved)
    before = op.catalogue("operator")["seeds"]
    op.host()
    wait(lambda: op.catalogue("operator")["seeds"] != before, 60)  # A seed with another id first hears from the swarm.
    op.await_heard([donor])
    say("health:", op.problems(), "catch-up:", op.do("catch-up").stderr)
    back = ended in donor.catalogue("donor")["seeds"]
    return back, f"after the restore, donors {'trust the ended key as a seed again' if back else 'do not trust the ended key'}"


main(scenario)
