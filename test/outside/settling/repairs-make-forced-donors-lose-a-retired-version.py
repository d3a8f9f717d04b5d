"""Four trusted donors have a current model, which the live seed has too, and a withdrawn one whose file the operator has deleted.
All are forced one second apart to sizes that together hold the withdrawn model.

Control: the donors have no-idle-fetch set."""
import os
from lib import CONTROL, ROOT, histogram, main
from kit import force, size, two_models, withdraw


def scenario():
    swarm, donors, old, new = two_models(4, 4)
    for d in donors * CONTROL:
        d.do("config", "no-idle-fetch", "true")
    withdraw(swarm, donors, "old")
    os.remove(f"{ROOT}/old.gguf")
    force([(d, size(old | new) * 0.14) for d in donors], apart=1)
    return 0 in histogram(donors, old), f"slices by copies: {histogram(donors, old)} of the withdrawn model, and {histogram(donors, new)} of the seed's"


main(scenario)
