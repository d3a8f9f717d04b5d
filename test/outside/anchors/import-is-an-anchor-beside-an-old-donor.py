#!/usr/bin/env python3
"""Donors are trusted, and the seed is lost. One donor has a model's files, and another serves it from an imported file. The first one leaves, and then
another program deletes that file. The importer runs 56a64e4b, or with --old-leaver the leaver does.

Control: both run the present program."""
import os
import shutil
import sys
from lib import CONTROL, ROOT, Swarm, generate, main, need


def scenario():
    path = generate("m", 4, 25)
    swarm = Swarm(m=path)
    swarm.operator.do("enrol", "--everyone")
    swarm.start()
    leaver, importer = swarm.member("leaver", ip="127.9.1.1"), swarm.member("importer", ip="127.9.2.1")
    if not CONTROL:
        (leaver if "--old-leaver" in sys.argv else importer).command[0] = os.environ["KESTREL_56A64E4B"]
    leaver.donate("50MB")
    need(lambda: swarm.least("m") == 1, 90, "a whole copy")
    importer.do("import", "m", own := shutil.copy(path, f"{ROOT}/own.gguf"))
    importer.donate("50MB")
    need(lambda: swarm.least("m") == 2, 120, "two copies")
    whole = leaver.slices()
    swarm.seed.kill()
    os.remove(path)

    left = leaver.do("leave", "--patience", "15s", check=False)
    os.remove(own)
    lost = whole - leaver.slices() - importer.slices()
    return lost, f"leave exits {left.returncode}, and {len(lost)} of {len(whole)} slices are on no disk"


main(scenario)
