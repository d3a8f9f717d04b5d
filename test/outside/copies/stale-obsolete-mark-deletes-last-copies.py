#!/usr/bin/env python3
"""The operator withdraws a model, and undoes that while the only donor is paused. The seed then goes away, and the paused donor's owner lowers `disk`.

Control: the model is never withdrawn."""
from lib import *


def scenario():
    path = generate("m", 4, 25)
    swarm = Swarm(m=path).start()
    a = swarm.member("a").donate("50MB")
    need(lambda: swarm.least("m") == 1, 60, "one copy")
    names = a.slices()
    if not CONTROL:
        swarm.operator.do("withdraw", "m")
    time.sleep(8)
    a.do("pause")
    time.sleep(3)
    swarm.publish("m", path)
    need(lambda: swarm.model("m")["slices"] > 0, 30, "the model to be listed")
    swarm.seed.stop()
    a.do("config", "disk", "100kB")
    time.sleep(10)
    lost = names - a.slices()
    return lost, f"{len(lost)} of a listed model's {len(names)} last copies were deleted, with no witness, no tracker and no --force"


main(scenario)
