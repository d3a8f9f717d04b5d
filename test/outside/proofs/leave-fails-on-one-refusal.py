#!/usr/bin/env python3
"""The only donor serves a web model from an imported file. Its owner runs `kestrel leave`, and the web server answers one request with 503.

Control: the donor has fetched the model instead of importing it."""
import time
from lib import CONTROL, Swarm, generate, last, main, need
from kits.proofs import Web, donors_of, importer_of, publish_on_web


def scenario():
    path, refusals = generate("m", 4, 16), []
    Web("127.0.0.1", 8020, lambda _: refusals.pop() if refusals else path)
    swarm = Swarm()
    publish_on_web(swarm, "m")
    swarm.start()
    leaver = donors_of(swarm, 1, "50MB")[0] if CONTROL else importer_of(swarm, path)
    need(lambda: swarm.least("m") == 1, 120, "a whole copy")
    refusals.append((503, {"Retry-After": 1}))
    began = time.time()
    left = leaver.do("leave", "--patience", "60s", check=False)
    return left.returncode, f"leave exits {left.returncode} after {time.time() - began:.0f} s: {last(left.stderr)}"


main(scenario)
