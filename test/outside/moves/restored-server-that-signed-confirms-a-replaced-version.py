#!/usr/bin/env python3
"""A12: a node that comes back with an old disk catches up before it answers. B8: a replaced version answers to its bare name only when no tracker can be reached, and says so.

The server is restored from a backup that lacks the last `publish`. Before `host` is started, the operator signs one change: a new address for the tracker, as the
guide says for a move, or with --ban a ban. The folder then no longer counts as restored, and the tracker confirms the replaced version while the donors are
asleep. --control signs nothing first."""
from lib import *


def test():
    op, user = Machine("op"), Machine("user")
    invite = op.init()
    op.do("publish", generate("v1.gguf"), "--name", "m", "--no-profile")
    op.start("host", "--new-swarm")
    donors = fill(op, invite)
    user.do("pull", "m", "--all", "--join", invite, "--listen", f"127.0.0.1:{user.port}")
    first = op.signed()["models"][0]["manifest"]
    back_up(op)
    op.do("publish", generate("v2.gguf", 2), "--name", "m", "--no-profile")
    for d in donors:
        await_heard(op, d)
    op.stop(signal.SIGKILL)
    restore(op)
    if "--ban" in sys.argv:
        op.do("ban", "198.51.100.0/24")
    elif not CONTROL:
        op.do("trackers", "--add", f"{op.started['id']}@localhost:{op.port}")
    for d in donors:
        d.process.send_signal(signal.SIGSTOP)
    op.start("host")
    began = time.time()
    user.start("serve", "--join", invite)
    stale = []
    while time.time() - began < 15:
        said = api_chat(user, "m").get("kestrel", {})
        if first.startswith(said.get("version", "?").split("@")[-1]) and said.get("confirmed"):
            stale.append(time.time() - began)
        time.sleep(0.2)
    return stale, f"{len(stale)} new conversations got the replaced version as confirmed" + (f", until {stale[-1]:.1f} s after the start" if stale else "")


main(test)
