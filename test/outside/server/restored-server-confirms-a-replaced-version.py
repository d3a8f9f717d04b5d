#!/usr/bin/env python3
"""A12: a node that comes back with an old disk catches up before it answers. B8: a replaced version answers to its bare name only when no tracker can be reached, and says so.

The server is restored from a backup that lacks the last `publish`, and `host` is started, as the guide says. Until a donor has redialled, the tracker takes its own
restored seed's word that the catalogue is the newest. A volunteer who has the replaced version, and was away when it was replaced, gets that as `confirmed`.
The donors are paused (SIGSTOP) meanwhile, unless --no-fault is given. --control restores an up-to-date backup."""
from lib import *


def test():
    op, user = Machine("op"), Machine("user")
    invite = op.init()
    op.do("publish", generate("v1.gguf"), "--name", "m", "--no-profile")
    op.start("host", "--new-swarm")
    donors = fill(op, invite)
    user.do("pull", "m", "--all", "--join", invite, "--listen", f"127.0.0.1:{user.port}")
    first = op.signed()["models"][0]["manifest"]
    if not CONTROL:
        back_up(op)
    op.do("publish", generate("v2.gguf", 2), "--name", "m", "--no-profile")
    if CONTROL:
        back_up(op)
    for d in donors:
        await_heard(op, d)
    op.stop(signal.SIGKILL)
    restore(op)
    time.sleep(int(os.environ.get("OUTAGE", 40)))
    if "--no-fault" not in sys.argv:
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
