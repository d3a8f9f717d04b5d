#!/usr/bin/env python3
"""The server is stolen. The operator restores operator/ on another machine, without the stolen tracker's key, and runs `rotate-key --stolen-folder`.
The stolen tracker's key stays listed, so the thief is still admitted. --control restores tracker/identity.key too."""
from lib import *


def test():
    op = Machine("op")
    op.init()
    op.do("publish", generate("m.gguf"), "--name", "m", "--no-profile")
    op.do("invite", "--revoke", "public")
    stolen = op.signed()["charter"]["trackers"][0]["id"]
    back_up(op)
    restore(op)
    if not CONTROL:
        shutil.rmtree(op.file("tracker"))
    op.start("host")
    if not CONTROL:
        added = op.started["id"]
        op.do("trackers", "--add", f"{added}@127.0.0.1:{op.port}")
    time.sleep(2)
    done = op.attempt("rotate-key", "--stolen-folder", "--force")
    need(done.returncode == 0, last(done.stderr))
    listed = stolen in [t["id"] for t in op.signed()["charter"]["trackers"]]
    return listed and "trackers" not in done.stderr, f"the stolen tracker is still listed: {listed}; the command mentions `kestrel trackers`: {'trackers' in done.stderr}"


main(test)
