#!/usr/bin/env python3
"""Two donors on one machine have imported the same file, and the seed is away. Each donor is paused in turn, while the other stays up.

Control: each has imported a copy of its own."""
import shutil
import time
from lib import CONTROL, ROOT, Swarm, generate, main, need


def scenario():
    path = generate("m", 4, 16)
    swarm = Swarm(m=path).start()
    shared = shutil.copy(path, f"{ROOT}/shared.gguf")
    donors = [swarm.member(f"d{i}", ip=f"127.9.{i + 1}.1") for i in range(2)]
    for d in donors:
        d.do("import", "m", shutil.copy(path, f"{ROOT}/{d.name}.gguf") if CONTROL else shared)
        d.donate("300kB")
    need(lambda: swarm.least("m") >= 1 and swarm.status()["donors"] == 2, 120, "a copy")
    time.sleep(10)
    swarm.seed.stop()
    for d in donors:
        d.do("pause")
        time.sleep(10)
        pull = swarm.member(f"newcomer-{d.name}").do("pull", "m", "--all", "--patience", "15s", check=False)
        if pull.returncode:
            return True, f"with {d.name} paused and the other donor up, a pull fails; {swarm.brief()}"
        d.do("resume")
    return False, "a pull works whichever donor is paused"


main(scenario)
