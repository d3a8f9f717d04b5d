#!/usr/bin/env python3
"""D3: when `status` shows three copies, the model survives the loss of the seed. `publish` says that `kestrel status` shows when donors hold enough copies of it.

The operator replaces a model, and runs `status` next, as told. It says "ready to announce", with three copies, of a version that no donor has, because it
shows the tracker's earlier version under the same name and never compares that with the operator's folder. With `host` running, that lasts until the seed's next
poll. With --seed-down, where a second tracker answers, it lasts until the seed is back. --control waits two seconds before `status`."""
from lib import *


def test():
    op = Machine("op")
    invite = op.init()
    op.do("publish", generate("v1.gguf"), "--name", "m", "--no-profile")
    op.start("host", "--new-swarm")
    down = "--seed-down" in sys.argv
    if down:
        second = second_tracker(op, invite)
        invite = op.do("invite")
    donors = fill(op, invite)
    if down:
        need(wait(lambda: not second.health(), 60), "the second tracker did not catch up")
    for d in donors:  # A donor that may download next to nothing cannot have the new version in time.
        d.do("config", "max-download", "100kbit")
    if down and not CONTROL:
        op.stop()
    op.do("publish", generate("v2.gguf", 2, slice="400kB"), "--name", "m", "--no-profile")
    time.sleep(2 if CONTROL else 10 if down else 0)
    got = op.attempt("status")
    row = next((line for line in got.stdout.splitlines() if line.startswith("m ")), last(got.stderr))
    return "ready to announce" in row, "after the publish, status said: " + " ".join(row.split())


main(test)
