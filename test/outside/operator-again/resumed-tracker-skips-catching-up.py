#!/usr/bin/env python3
"""A host is paused and resumed. Its tracker has forgotten its donors, but says that it has caught up: /healthz is fine, and the metric
for the alert says that the model has no copies.
With --stale a second tracker is paused while the model is replaced, and then vouches for the old version. --control stops and starts instead of pausing."""
from lib import *


def test():
    op, donors = Machine("op"), [Machine(f"donor{i}") for i in range(3)]
    invite = op.init()
    op.do("publish", generate("m.gguf"), "--name", "m", "--no-profile")
    op.start("host", "--new-swarm")
    for donor in donors:
        donor.start("donate", "--disk", "100MB", "--join", invite)
    need(wait(lambda: "ready to announce" in op.do("status"), 90, 1), "the model did not get three copies")
    op.stop() if CONTROL else op.do("pause")
    time.sleep(30)
    op.start("host") if CONTROL else op.do("resume")
    metrics = urllib.request.urlopen(f"http://127.0.0.1:{op.http}/metrics").read().decode()
    least = [line for line in metrics.splitlines() if line.startswith("kestrel_model_least_copies")]
    return any(float(line.split()[-1]) < 3 for line in least), f"with three donors that hold everything, /healthz says {op.health()}, and /metrics {least}"


def stale():
    op, second, chatter = Machine("op"), Machine("second"), Machine("chatter")
    invite, old = op.init(), generate("old.gguf")
    op.do("publish", old, "--name", "m", "--no-profile")
    op.start("host", "--new-swarm")
    second.start("tracker", "--join", invite)
    op.do("trackers", "--add", f"{second.started['id']}@127.0.0.1:{second.port}")
    donor = Machine("donor").start("donate", "--disk", "100MB", "--join", invite)
    need(wait(lambda: not second.health(), 130, 1), "the second tracker did not catch up")
    donor.stop()
    chatter.do("join", op.do("invite"))
    chatter.do("pull", "--all", "m")
    second.stop() if CONTROL else second.do("pause")
    op.do("publish", generate("new.gguf", 2), "--name", "m", "--no-profile")
    time.sleep(20)
    op.stop()
    second.start("tracker", "--join", invite) if CONTROL else second.do("resume")
    done = chatter.chat("m")
    replaced, warned = done.stdout == reference(old), "could confirm" in done.stderr
    return replaced and not warned, f"the replaced version answered: {replaced}; the reply said that it was unconfirmed: {warned}"


main(stale if "--stale" in sys.argv else test)
