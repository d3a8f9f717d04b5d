#!/usr/bin/env python3
"""Beside a packaged unit, `export m /var/tmp/m.gguf` succeeds, but writes into the service's private folder. --control stops the service first."""
import filecmp
from packaged import *


def scenario():
    model = generate("m", 2, 8)
    swarm = Swarm(m=model).start()
    if ROOT.startswith("/var/tmp"):
        raise SetUp("TMPDIR must not be under /var/tmp")
    tmpfs("/var/tmp", "2g")
    donor = packaged_donor(swarm, "10MB")
    if CONTROL:
        systemctl("stop", UNIT)
    done = donor.do("export", "m", "/var/tmp/m.gguf", check=False)
    there = os.path.exists("/var/tmp/m.gguf") and filecmp.cmp(model, "/var/tmp/m.gguf", False)
    return done.returncode == 0 and not there, f"export exited {done.returncode} with {last(done.stdout or done.stderr)!r}, and the file is {'there' if there else 'not there'}"


main(scenario)
