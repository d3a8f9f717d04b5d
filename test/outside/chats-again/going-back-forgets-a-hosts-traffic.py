#!/usr/bin/env python3
"""H2, and "An older program uses the same data folder" (docs/guide/upgrade.md).

A host uses up its monthly cap. The operator goes back to cb4b95a, which finds no count, and serves a whole cap's worth again.
With --control the host is restarted with the same program. Needs KESTREL_CB4B95A."""
from lib import *


def check():
    file = model(seed=1)
    operator, member = swarm(m=file)
    member().do("pull", "--all", "m")
    operator.stop()
    operator.do("config", "monthly-cap", str(os.path.getsize(file) * 9 // 10))
    if not CONTROL:
        operator.command[0] = os.environ["KESTREL_CB4B95A"]
    operator.start("host")
    said = operator.do("config").stdout.strip().splitlines()[-1]
    served = member().do("list", check=False).stdout.count("llama") > 0
    return served, f"after the restart the host {'answered' if served else 'stayed silent'}, and config says: {said}"


main(check)
