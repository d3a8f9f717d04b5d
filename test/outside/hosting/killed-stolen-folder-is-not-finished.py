#!/usr/bin/env python3
"""After `rotate-key --stolen-folder`, the guide says: "Make the invites and enrolments again under the same names."

The command is killed just after it has saved its second catalogue. Run again, it says that the earlier run "is now finished". But `enrol alice` is refused
for good, and in a closed swarm the operator's own `list` is refused too. The revoked tickets are deleted and the operator's is replaced only after the
catalogue has been saved, and the second run does no more than put the nodes' keys in place. It needs strace. --control leaves out the kill."""
from lib import *


def test():
    need(shutil.which("strace"), "strace is not installed")
    op = Machine("op")
    op.init()
    op.do("publish", generate("m.gguf"), "--name", "m", "--no-profile")
    op.start("host", "--new-swarm")
    op.do("enrol", "alice")
    op.do("invite", "--revoke", "public")
    if CONTROL:
        op.do("rotate-key", "--stolen-folder")
    else:
        op.prefix = ["strace", "-f", "-o", os.devnull, "-P", op.file("operator", "invites", "alice.pem"), "-e", "inject=unlinkat:signal=KILL:error=EIO"]
        killed = op.attempt("rotate-key", "--stolen-folder")
        op.prefix = []
        if killed.returncode != 0:
            op.do("rotate-key", "--stolen-folder")
    op.stop()
    op.start("host")
    time.sleep(3)
    failed = {args[0]: last(done.stderr)[:90] for args in (("enrol", "alice"), ("list",)) if (done := op.attempt(*args)).returncode}
    return failed, f"after the restart, the commands that fail are {failed}"


main(test)
