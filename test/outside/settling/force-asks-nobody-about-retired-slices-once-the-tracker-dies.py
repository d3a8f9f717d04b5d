"""A donor has only two withdrawn models: the last copy of one, and a spare copy of the other. The seed and the tracker die, and the
donor is at once forced to a size that holds all of its last copies.

Control: the tracker lives."""
from lib import CONTROL, histogram, main
from kits.shrinking import force, size, two_models, withdraw


def scenario():
    swarm, donors, shared, rare = two_models(2, 1)
    withdraw(swarm, donors, "old", "new")
    swarm.seed.kill()
    if not CONTROL:
        swarm.tracker.kill()
    force([(donors[0], size(shared | rare) * 0.55)])
    return 0 in histogram(donors, rare), f"slices by copies: {histogram(donors, rare)} of the rare model, and {histogram(donors, shared)} of the shared one"


main(scenario)
