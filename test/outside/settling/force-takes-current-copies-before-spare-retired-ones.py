"""Three trusted donors have a withdrawn model, whose file the operator has deleted. One also has the only donated copy of the current
model, and is forced to a size that holds all of that. The seed is alive during the command, and dies after it.

Control: the operator keeps the withdrawn model's file."""
import os
import time
from lib import CONTROL, ROOT, histogram, main
from kits.shrinking import force, size, two_models, withdraw


def scenario():
    swarm, donors, old, new = two_models(3, 1)
    withdraw(swarm, donors, "old")
    if not CONTROL:
        os.remove(f"{ROOT}/old.gguf")
    force([(donors[0], size(old | new) * 0.55)])
    swarm.seed.kill()
    time.sleep(3)
    return 0 in histogram(donors, new), f"slices by copies: {histogram(donors, new)} of the current model, and {histogram(donors, old)} of the withdrawn one"


main(scenario)
