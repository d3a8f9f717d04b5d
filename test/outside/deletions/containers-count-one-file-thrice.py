#!/usr/bin/env python3
"""Three donors on one machine run as containers do: each sees its own data folder at the same path. All import one file.

Control: each sees its data folder at another path."""
import os
import shutil
import time
from lib import CONTROL, KESTREL, ROOT, Swarm, generate, main, need


def scenario():
    path = generate("m", 4, 16)
    shared = shutil.copy(path, f"{ROOT}/shared.gguf")
    swarm = Swarm(m=path).start()
    donors = [swarm.member(f"d{i}", ip=f"127.9.{i + 1}.1") for i in range(3)]
    for d in donors:
        inside = f"{ROOT}/data" + d.name * CONTROL
        os.makedirs(inside, exist_ok=True)
        d.command = ["unshare", "--mount", "sh", "-c", f'mount --bind {d.dir} {inside} && exec "$@"', "-", KESTREL, "--data", inside, "--join", swarm.invite]
        d.do("import", "m", shared)
        d.donate("50MB")
    need(lambda: swarm.least("m") == 3, 120, "three copies")
    time.sleep(12)
    need(lambda: swarm.least("m") == 3, 60, "three copies")
    files = [len(d.slices()) for d in donors]
    return sum(files) < 2 * swarm.model("m")["slices"], f"beside the one imported file, the donors have {files} slices of their own; {swarm.brief()}"


main(scenario)
