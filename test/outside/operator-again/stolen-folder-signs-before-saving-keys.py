#!/usr/bin/env python3
"""`rotate-key --stolen-folder` is killed at the rename that saves the tracker's new key (or, with --enospc, that rename fails), and is run again.
The catalogue already sends everybody to a tracker whose key was never saved. --control lets the first run finish. Needs strace."""
from lib import *


def test():
    op, donor, chatter = Machine("op"), Machine("donor"), Machine("chatter")
    invite = op.init()
    op.do("publish", generate("m.gguf"), "--name", "m", "--no-profile")
    op.start("host", "--new-swarm")
    donor.start("donate", "--disk", "100MB", "--join", invite)
    await_heard(op, donor)
    if not CONTROL:
        fault = "error=ENOSPC" if "--enospc" in sys.argv else "signal=KILL"
        op.prefix = ["strace", "-f", "-o", os.devnull, "-P", op.file("tracker", "identity.key"), "-e", "trace=/rename", "-e", "inject=/rename:" + fault]
        failed = op.attempt("rotate-key", "--stolen-folder")
        op.prefix = []
        need(failed.returncode != 0, "the fault did not strike")
        time.sleep(3)
    new_invite = op.do("rotate-key", "--stolen-folder")
    time.sleep(3)
    op.stop()
    op.start("host")
    op.do("ban", "198.51.100.0/24")
    heard = wait(lambda: donor.version("donor") == op.signed()["version"], 60)
    status = op.attempt("status", "--join", new_invite)
    return not heard or status.returncode, (f"the second run exited 0; after the restart the donor hears of changes: {heard}; "
                                            f"status with the new invite exited {status.returncode}: {last(status.stderr)[:120]}")


main(test)
