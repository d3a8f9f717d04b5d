"""Three trusted donors have a withdrawn model, whose file the operator has deleted. Two also have the current model, and are forced
two seconds apart to sizes that together hold all of that. The third is never forced. The seed dies between the two commands, or after
both with --seed-dies-last.

Control: the operator keeps the withdrawn model's file."""
import os
import sys
import time
from lib import CONTROL, ROOT, histogram, main
from kits.shrinking import force, size, two_models, withdraw


def scenario():
    swarm, donors, old, new = two_models(3, 2)
    withdraw(swarm, donors, "old")
    if not CONTROL:
        os.remove(f"{ROOT}/old.gguf")
    cap = size(old | new) * 0.3
    force([(donors[0], cap)])
    time.sleep(2)
    if "--seed-dies-last" not in sys.argv:
        swarm.seed.kill()
    force([(donors[1], cap)])
    swarm.seed.kill()
    time.sleep(3)
    return 0 in histogram(donors, old | new), f"slices by copies: {histogram(donors, new)} of the current model, and {histogram(donors, old)} of the withdrawn one"


main(scenario)
