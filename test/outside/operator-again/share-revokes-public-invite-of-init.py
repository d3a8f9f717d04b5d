#!/usr/bin/env python3
"""A swarm that `init` made, and whose public invite donors use, is run with `kestrel share` of 0c4d4d6. The upgraded `share` revokes that invite for good.
With --restored no older program is used: the backup made after `init` is put back, and `catch-up` run. --control runs the new program throughout."""
from lib import *


def test():
    restored = "--restored" in sys.argv
    op, donor = Machine("op", KESTREL if CONTROL or restored else older()), Machine("donor")
    donor.program = op.program
    invite = op.init()
    op.do("publish", generate("m.gguf"), "--name", "m", "--no-profile")
    back_up(op)
    share(op)
    donor.start("donate", "--disk", "100MB", "--join", invite)
    await_heard(op, donor)
    need(wait(lambda: os.path.exists(op.file("release")), 60), "share packed nothing")
    op.stop()
    op.program = KESTREL
    if donor.program != KESTREL:
        donor.stop()
        donor.program = KESTREL
        donor.start("donate", "--disk", "100MB", "--join", invite)
    if restored and not CONTROL:
        shutil.rmtree(op.file("operator"))
        shutil.copytree(path("backup", "operator"), op.file("operator"))
        op.do("catch-up")
    share(op)
    shut = wait(lambda: "revoked" in donor.log(), 20)
    closed = op.attempt("invite").returncode != 0
    return closed, f"the public invite is revoked: {closed}; the donor is shut out: {shut}"


main(test)
