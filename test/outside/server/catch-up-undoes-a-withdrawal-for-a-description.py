#!/usr/bin/env python3
"""The guide says of changes that were signed before a restored server had heard from the swarm: "catch-up joins your changes with the swarm's." G5: `withdraw` stops a model being served.

Since the backup, the operator has only given the model a description. On the restored server they withdraw it (or, with --publish, replace it), and the command succeeds.
`catch-up` takes the description for a change of the model, and lists the old weights again. --control leaves the description out."""
from lib import *


def test():
    op = Machine("op")
    invite = op.init()
    first = generate("v1.gguf")
    op.do("publish", first, "--name", "m", "--no-profile")
    op.start("host", "--new-swarm")
    donor = fill(op, invite)[0]
    back_up(op)
    op.do("invite", "alice") if CONTROL else op.do("describe", "m", "--license", "Apache-2.0")
    await_heard(op, donor)
    op.stop()
    restore(op)
    op.do("publish", generate("v2.gguf", 2), "--name", "m", "--no-profile") if "--publish" in sys.argv else op.do("withdraw", "m")
    op.start("host")
    need(wait(lambda: any("behind" in p for p in op.health()), 60), "the server did not notice that it is behind")
    op.do("catch-up")
    await_heard(op, donor)
    got = Machine("user").chat("m", "--join", invite, patience="30s")
    stale = got.stdout == reference(first)
    return stale, "after catch-up a newcomer " + ("gets" if stale else "does not get") + " the weights that the operator took away" + (": " + last(got.stderr) if got.returncode else "")


main(test)
