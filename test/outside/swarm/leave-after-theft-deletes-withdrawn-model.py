#!/usr/bin/env python3
"""After `rotate-key --stolen`, `leave` deletes the last copies of a model that the operator had published and withdrawn, and exits 0.

Promise (D17, D18): leave keeps any slice that exists nowhere else, and the last copies of a withdrawn model for a week.
Cause: a theft names as genuine only the models that are listed at that moment (internal/model/publish/keys.go), so every withdrawn
model becomes disowned. Withdrawn (internal/model/metadata/retired.go) leaves those out, and sweep (internal/peer/donor/obsolete.go)
then deletes them with no witness. --control rotates the key without --stolen."""
import time
from lib import *


def scenario():
    path = generate("m", 2, 10, 1)
    swarm = Swarm(m=path, other=generate("other", 1, 4, 2)).start()
    donor = swarm.member("donor").donate("50MB")
    need(lambda: min(swarm.least("m"), swarm.least("other")) >= 1, 60, "one copy")
    slices = swarm.model("m")["slices"]
    os.remove(path)  # Otherwise the seed has a copy too.
    swarm.operator.do("withdraw", "m")
    swarm.operator.do("rotate-key", *["--stolen"] * (not CONTROL))
    time.sleep(3)
    left = donor.do("leave", "--patience", "10s", check=False)
    say(left.returncode, left.stderr.strip())
    kept = len(donor.slices())
    return kept < slices, f"leave exited {left.returncode}, and kept {kept} of the withdrawn model's {slices} slices, which no other donor had"


main(scenario)
