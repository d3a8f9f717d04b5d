#!/usr/bin/env python3
"""A ban of an address beside the tracker's must not shut out anybody else. Needs root."""
import time
import lib


def script(world, control):
    host, member = lib.small_swarm(world, m=lib.synthetic(world, "m", "--layers 1 --experts 4 --top-k 1"))
    donor = member("donor", nat="symmetric")
    donor.start("donate", "--disk", "100MB")
    lib.wait_for("a copy", lambda: lib.least_copies(host) >= 1)
    host.stop()
    host.start("tracker", "--new-swarm")  # The seed is gone.
    abuser = "203.0.113.77" if control else host.ip.rsplit(".", 1)[0] + ".77"
    bans = host.do("ban", abuser, check=True).stdout.split()
    time.sleep(8)
    began = time.time()
    done = member("chatter", nat="symmetric").do("run", "m", "hello", "--max-tokens", 2)
    return done.returncode, f"with {bans[0]} banned, a chat between two other networks exits {done.returncode} after {time.time() - began:.0f} s {done.stderr.strip()[-160:] if done.returncode else ''}"


lib.main(script)
