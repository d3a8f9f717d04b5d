"""A spare seed's key is stolen, and the operator removes it. The server is then restored from an earlier backup, and answers a theft of the
signing key. The removed seed must not be trusted again. The spare was started without --advertise; in the control it was given one.

With --own, the seed is the server's own, whose leaked key the operator has replaced by deleting it."""
import os
import shutil
import sys
from lib import CONTROL, main
from kit import Node, await_heard, await_server_heard, need, run, swarm


def scenario():
    op, donors = swarm(2)
    if "--own" in sys.argv:
        (removed,) = op.catalogue("operator")["seeds"]
        backup = op.backup()
        op.stop()
        os.remove(f"{op.dir}/seed/identity.key")
        op.host()
        need(lambda: removed not in op.catalogue("operator")["seeds"], 90, "the new key")
        shutil.copy(f"{op.dir}/seed/identity.key", f"{backup}/seed")
    else:
        spare = Node("spare", ip="127.0.2.2")
        shutil.copytree(f"{op.dir}/operator", f"{spare.dir}/operator")
        spare.start("seed", *spare.listen, *["--advertise", f"{spare.ip}:{spare.port}"] * CONTROL)
        need(lambda: len(op.catalogue("tracker")["seeds"]) == 2, 90, "the spare")
        run(op, "catch-up")
        removed = op.catalogue("operator")["seeds"][1]
        backup = op.backup()
        spare.stop()
        run(op, "seeds", "--remove", removed)
    await_heard(op, donors)
    op.stop()
    op.restore(backup)
    op.host()
    await_server_heard(op, donors)
    run(op, "rotate-key", "--stolen")
    await_heard(op, donors)
    run(op, "seeds")
    trusted = removed in donors[0].catalogue("donor")["seeds"]
    return trusted, f"the removed seed is {'trusted again' if trusted else 'still out'} in the donors' catalogue"


main(scenario)
