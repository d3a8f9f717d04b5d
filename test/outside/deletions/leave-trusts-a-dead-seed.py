#!/usr/bin/env python3
"""A donor serves a model from an imported file. The seed dies, and the donor's owner runs `kestrel leave` before the tracker has given the seed up.

Control: the owner runs it 15 s later."""
import shutil
import time
from lib import CONTROL, ROOT, Swarm, generate, last, main, need


def scenario():
    path = generate("m", 4, 16)
    swarm = Swarm(m=path).start()
    leaver = swarm.member("leaver", ip="127.9.9.1")
    leaver.do("import", "m", shutil.copy(path, f"{ROOT}/own.gguf"))
    leaver.donate("50MB")
    need(lambda: swarm.least("m") == 1, 120, "a whole copy")
    swarm.seed.kill()
    time.sleep(15 * CONTROL)
    left = leaver.do("leave", "--patience", "10s", check=False)
    return not left.returncode, f"leave exits {left.returncode}: {last(left.stderr)}"


main(scenario)
