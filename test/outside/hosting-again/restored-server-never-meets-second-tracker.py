#!/usr/bin/env python3
"""The guide says that if tracker/identity.key is lost, you add the new id, remove the old one, and have volunteers `join` with the new invite.

Since the backup of operator/, a second tracker has been added and the key rotated. That tracker still runs, so `join` exits 0 and leaves the volunteers
with it. Nobody dials the restored server, which never hears that it is behind, and whose bans and models reach only newcomers. leadsToRestoredServer in
datadir/join.go gives up if a listed tracker answers, and nothing hands the server the newer catalogue. --control stops the second tracker."""
from lib import *


def test():
    op, donor, user = Machine("op"), Machine("donor"), Machine("user")
    invite = op.init()
    model = generate("m.gguf")
    op.do("publish", model, "--name", "m", "--no-profile")
    shutil.copytree(op.file("operator"), path("backup", "operator"))
    op.start("host", "--new-swarm")
    second = Machine("second").start("tracker", "--join", invite)
    op.do("trackers", "--add", f"{second.started['id']}@127.0.0.1:{second.port}")
    op.do("rotate-key")
    for m in (donor, user):
        m.do("join", invite, "--listen", f"127.0.0.1:{m.port}")
    donor.start("donate", "--disk", "10MB")
    await_heard(op, donor)
    op.stop()

    if CONTROL:
        second.stop()
    restore(op)
    old = op.signed()["charter"]["trackers"][0]["id"]
    op.start("host")
    op.do("trackers", "--add", f"{op.started['id']}@127.0.0.1:{op.port}")
    op.do("trackers", "--remove", old)
    op.stop()
    op.start("host")
    invite = op.do("invite")
    need(Machine("newcomer").chat("m", "--join", invite).stdout == reference(model), "a newcomer cannot chat")
    donor.stop()
    joins = [m.attempt("join", invite, "--listen", f"127.0.0.1:{m.port}") for m in (donor, user)]
    donor.start("donate", "--disk", "10MB")
    if wait(lambda: any("behind" in p for p in op.health() or []), 45):
        op.do("catch-up")
    time.sleep(10)
    same = donor.heard("donor") == op.signed()
    return not same, (f"join exits {[j.returncode for j in joins]}; the donor {'has' if same else 'does not have'} the server's catalogue; "
                      f"catch-up says {last(op.attempt('catch-up').stderr)[:70]!r}")


main(test)
