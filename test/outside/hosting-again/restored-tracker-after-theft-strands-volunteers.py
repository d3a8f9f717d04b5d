#!/usr/bin/env python3
"""The guide says that if tracker/identity.key is lost, you add the new id, remove the old one, and have volunteers `join` with the new invite.

The server is restored from operator/ alone, and the root key has signed three charters since, the last of which declares a theft. `join` exits 0, but the
volunteers never dial the new tracker, and the server never hears that it is behind. leadsToRestoredServer in datadir/join.go gives up because a catalogue
that declares a theft follows every earlier one, and vet then saves the invite with no word. --control makes all three rotations plain."""
from lib import *


def test():
    op, donor, user = Machine("op"), Machine("donor"), Machine("user")
    invite = op.init()
    model = generate("m.gguf")
    op.do("publish", model, "--name", "m", "--no-profile")
    shutil.copytree(op.file("operator"), path("backup", "operator"))
    op.start("host", "--new-swarm")
    op.do("rotate-key")
    op.do("rotate-key")
    op.do("rotate-key", *([] if CONTROL else ["--stolen"]))
    for m in (donor, user):
        m.do("join", invite, "--listen", f"127.0.0.1:{m.port}")
    donor.start("donate", "--disk", "10MB")
    await_heard(op, donor)
    op.stop()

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
    if wait(lambda: any("behind" in p for p in op.health() or []), 25) and op.attempt("catch-up").returncode:
        # After a theft the operator must choose the swarm's side, list the tracker again, and hand out the invite again.
        op.do("catch-up", "--keep", "swarm")
        op.do("trackers", "--add", f"{op.started['id']}@127.0.0.1:{op.port}")
        op.stop()
        op.start("host")
        donor.do("join", op.do("invite"))
    time.sleep(10)
    problems = donor.health()
    return any("no tracker" in p for p in problems or []), (f"join exits {[j.returncode for j in joins]}; the donor's /healthz has {problems}; "
                                                           f"catch-up says {last(op.attempt('catch-up').stderr)[:70]!r}")


main(test)
