#!/usr/bin/env python3
"""The only donor serves a model from an imported file. Some bytes in the middle of the seed's file go bad, and the owner runs `kestrel leave`.

Control: the donor has fetched the model instead of importing it."""
import os
from lib import CONTROL, Swarm, generate, last, main, need
from kits.proofs import donors_of, importer_of


def scenario():
    path = generate("m", 4, 16)
    swarm = Swarm(m=path).start()
    leaver = donors_of(swarm, 1, "50MB")[0] if CONTROL else importer_of(swarm, path)
    need(lambda: swarm.least("m") == 1, 120, "a whole copy")
    with open(path, "r+b") as f:
        f.seek(os.path.getsize(path) // 2)
        f.write(bytes(4096))
    left = leaver.do("leave", "--patience", "10s", check=False)
    pull = swarm.member("newcomer").do("pull", "m", "--all", "--patience", "8s", check=False)
    return pull.returncode and not left.returncode, f"leave exits {left.returncode}, and a newcomer's pull {pull.returncode}: {last(left.stderr)}"


main(scenario)
