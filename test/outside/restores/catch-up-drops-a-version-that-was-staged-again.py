#!/usr/bin/env python3
"""v2 is staged, and the folder is backed up. The operator cancels v2, and later stages it again. The server is restored, and `release` is run before
`host`. One side has v2 staged and the other has released it, so `catch-up` must keep it.

Control: the changes that the backup lacks are a ban and its lifting."""
from lib import CONTROL, Host, Node, ROOT, main, say
from kits.signing import await_behind, backup, small


def scenario():
    v1, v2 = small("v1", 1), small("v2", 2)
    op = Host(v1).host("--new-swarm")
    donor = Node("donor", op.invite).donate("50MB")
    def stage():
        return op.do("publish", v2, "--name", "m", "--no-profile", "--staged")
    stage()
    version = op.catalogue("operator")["staged"][0]["manifest"]
    saved = backup(op, f"{ROOT}/backup")
    if CONTROL:
        op.do("ban", "198.51.100.0/24")
        op.do("ban", "--lift", "198.51.100.0/24")
    else:
        op.do("withdraw", "--staged", "m")
        stage()
    op.await_heard([donor])
    op.kill()
    op.restore(saved)
    op.do("release", "m")
    op.host()
    await_behind(op)
    say(op.do("catch-up").stdout)
    op.await_heard([donor])
    places = [part for part in ("models", "staged", "retired") if any(m["manifest"] == version for m in donor.catalogue("donor").get(part, []))]
    return places in ([], ["retired"]), f"after catch-up, the catalogue has v2 under {places}"


main(scenario)
