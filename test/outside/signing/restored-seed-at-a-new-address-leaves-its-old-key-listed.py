#!/usr/bin/env python3
"""The seed is set up from the backup without its key, which has leaked, and is started with a new address. The swarm must stop trusting the old key.

Control: it is started with the address that it had."""
import os
import time
from lib import CONTROL, Host, ROOT, Swarm, main, need
from kits.signing import backup, small


def scenario():
    swarm = Swarm(m=small("v1", 1)).start()
    op, old = swarm.operator, swarm.seed.id
    need(lambda: op.catalogue("tracker"), 30, "the tracker to save the catalogue")
    time.sleep(2)
    saved = backup(op, f"{ROOT}/backup")
    swarm.seed.stop()
    swarm.tracker.stop()
    Host.restore(op, saved)
    os.remove(f"{op.dir}/seed/identity.key")
    swarm.tracker.start("tracker", *swarm.tracker.listen)
    swarm.start_seed("--advertise", f"{'127.0.0.1' if CONTROL else 'localhost'}:{swarm.tracker.port + 1}")
    need(lambda: swarm.seed.id in op.catalogue("operator")["seeds"], 60, "the new key to be listed")
    stays = old in op.catalogue("operator")["seeds"]
    return stays, f"the old key is {'still' if stays else 'no longer'} listed as a seed"


main(scenario)
