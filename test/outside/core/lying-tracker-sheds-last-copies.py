#!/usr/bin/env python3
"""One lying tracker, listed second, must not have an honest donor delete the swarm's last copies when it leaves. All donors are honest and enrolled. Needs root and Go."""
import time
import lib


def script(world, control):
    host, member = lib.small_swarm(world)
    lib.publish_for(world, host, 1, 2, "--layers 4 --experts 16")
    liar = lib.add_tracker(world, host, "liar", liar=True)
    big, small = member("big"), member("small")
    for node, disk in ((big, "100MB"), (small, "800kB")):
        node.do("join", host.do("enrol", node.name, check=True).stdout.strip(), check=True)
        node.invite = None
        node.start("donate", "--disk", disk)
    total = lib.status(host)["models"][0]["slices"]
    lib.wait_for("copies", lambda: len(lib.slices(big)) == total and len(lib.slices(small)) >= 25 and lib.status(host)["donors"] == 2)
    host.stop()
    host.start("tracker", "--new-swarm")  # The seed is gone.
    time.sleep(20)
    liar.tell(*["donors-have-all"] * (not control))
    done = big.do("leave", "--patience", "20s", limit=200)
    lost = total - len(lib.slices(big) | lib.slices(small))
    return lost, f"leave exits {done.returncode}, and {lost} of {total} slices have no copy left: {done.stderr.strip().splitlines()[-1][:150]}"


lib.main(script)
