#!/usr/bin/env python3
"""Two trusted donors have a model, one of them in an imported file. The operator withdraws it and deletes the seed's file. The other donor leaves,
by force. Then the importer leaves too, within the week.

Control: neither donor has imported the model."""
import os
import shutil
from lib import CONTROL, ROOT, Swarm, generate, last, main, need
from kits.proofs import donors_of


def scenario():
    path = generate("m", 4, 16)
    swarm = Swarm(m=path).start()
    importer = swarm.member("importer", ip="127.9.9.1")
    if not CONTROL:
        importer.do("import", "m", shutil.copy(path, f"{ROOT}/own.gguf"))
    importer.donate("50MB")
    other, = donors_of(swarm, 1, "50MB")
    need(lambda: swarm.least("m") == 2, 120, "two copies")
    swarm.operator.do("enrol", "--everyone")
    swarm.operator.do("withdraw", "m")
    os.remove(path)
    need(lambda: all(d.catalogue("donor") == swarm.operator.catalogue("operator") for d in (importer, other)), 30, "the donors to hear of it")
    other.do("leave", "--force")
    left = importer.do("leave", "--patience", "10s", check=False)
    return not left.returncode, f"the last holder's leave exits {left.returncode}: {last(left.stderr)}"


main(scenario)
