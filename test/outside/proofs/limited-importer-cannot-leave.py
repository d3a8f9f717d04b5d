#!/usr/bin/env python3
"""The only donor serves a web model with slices of 2 MB from an imported file, and its downloads are limited to 500 kbit/s. The web server is
well. The owner runs `kestrel leave`, with five minutes of patience.

Control: downloads are not limited."""
import time
from lib import CONTROL, Swarm, generate, last, main, need
from kits.proofs import Web, importer_of, publish_on_web


def scenario():
    path = generate("m", 1, 64, 1, "--slice", "2MB")
    Web("127.0.0.1", 8020, lambda _: path)
    swarm = Swarm()
    publish_on_web(swarm, "m")
    swarm.start()
    leaver = importer_of(swarm, path)
    need(lambda: swarm.least("m") == 1, 120, "a whole copy")
    if not CONTROL:
        leaver.do("config", "max-download", "500kbit")
    began = time.time()
    left = leaver.do("leave", "--patience", "5m", check=False)
    return left.returncode, f"leave exits {left.returncode} after {time.time() - began:.0f} s: {last(left.stderr)}"


main(scenario)
