#!/usr/bin/env python3
"""The guide says that if tracker/identity.key is lost, you add the new id, remove the old one, and have volunteers `join` with the new invite.

The server is restored from operator/ alone, and the root key has signed three charters since, the last of which declares a theft. `join` exits 0, but the
volunteers never dial the new tracker, and the server never hears that it is behind. leadsToRestoredServer in datadir/join.go gives up because a catalogue
that declares a theft follows every earlier one, and vet then saves the invite with no word. --control makes all three rotations plain."""
import shutil
import time
from lib import CONTROL, ROOT, Host, Node, generate, last, main, wait


def test():
    model = generate("m", 2, 8, 1, "--slice", "20kB", "--dense", "40kB")
    op, donor, user = Host(model), Node("donor"), Node("user")
    shutil.copytree(f"{op.dir}/operator", f"{ROOT}/backup/operator")
    old = op.host("--new-swarm").id
    op.do("rotate-key")
    op.do("rotate-key")
    op.do("rotate-key", *([] if CONTROL else ["--stolen"]))
    for m in (donor, user):
        m.do("join", op.invite, *m.listen)
    donor.donate("10MB")
    op.await_heard([donor])
    op.stop()

    op.restore(f"{ROOT}/backup")
    op.host()
    op.do("trackers", "--add", f"{op.id}@127.0.0.1:{op.port}")
    op.do("trackers", "--remove", old)
    op.stop()
    op.host()
    invite = op.do("invite").stdout.strip()
    want = Node("reference").do("run", "--file", model, "hello", "--max-tokens", "8").stdout
    # The seed has a new key, and waits for the swarm before it signs itself in. The guide gives that a minute.
    assert Node("newcomer", invite).chat("m", "--patience", "60s").stdout == want, "a newcomer cannot chat"
    donor.stop()
    joins = [m.do("join", invite, *m.listen, check=False) for m in (donor, user)]
    donor.donate("10MB")
    if wait(lambda: any("behind" in p for p in op.problems()), 25) and op.do("catch-up", check=False).returncode:
        # After a theft the operator must choose the swarm's side, list the tracker again, and hand out the invite again.
        op.do("catch-up", "--keep", "swarm")
        op.do("trackers", "--add", f"{op.id}@127.0.0.1:{op.port}")
        op.stop()
        op.host()
        donor.do("join", op.do("invite").stdout.strip())
    time.sleep(10)
    problems = donor.problems()
    return any("no tracker" in p for p in problems), (f"join exits {[j.returncode for j in joins]}; the donor's /healthz has {problems}; "
                                                     f"catch-up says {last(op.do('catch-up', check=False).stderr)[:70]!r}")


main(test)
