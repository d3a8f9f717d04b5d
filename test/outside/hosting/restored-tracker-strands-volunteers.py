#!/usr/bin/env python3
"""The guide says that if tracker/identity.key is lost, you add the tracker's new id, remove the old one, and hand out the new invite.

A server is restored from the copy of operator/ that step 2 of the guide asks for, so it has neither identity.key. The root key has signed two charters
since. Volunteers who `join` with the new invite never dial its tracker or its seed, so they stay cut off, and the server never hears that it is behind.
An invite's trackers and seeds are used only if its epoch is higher than that of the volunteer's catalogue, and a restored folder counts its epochs again.
--control leaves out the two later charters."""
from lib import *


def test():
    op, donor, user = Machine("op"), Machine("donor"), Machine("user")
    invite = op.init()
    model = generate("m.gguf")
    op.do("publish", model, "--name", "m", "--no-profile")
    shutil.copytree(op.file("operator"), path("backup", "operator"))
    op.start("host", "--new-swarm")
    if not CONTROL:
        op.do("rotate-key")
        op.do("rotate-key")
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
    if wait(lambda: any("behind" in p for p in op.health() or []), 45):
        op.do("catch-up")
        donor.stop()  # The guide then says to hand out the invite again.
        donor.do("join", op.do("invite"), "--listen", f"127.0.0.1:{donor.port}")
        donor.start("donate", "--disk", "10MB")
    time.sleep(10)
    problems = donor.health()
    return any("no tracker" in p for p in problems or []), (f"join exits {[j.returncode for j in joins]}; the donor's /healthz has {problems}; "
                                                           f"catch-up says {last(op.attempt('catch-up').stderr)[:70]!r}")


main(test)
