# One model that no donor took kept every other at exactly three copies

**Fixed.**

**Found by** an outside test of a swarm under faults.

**How it showed.** Eight donors had `--except x`, and 380 MB free. No slice of the other model got a fourth copy.

**Cause.** Spare copies wait for the promised ones of every model, even if those could never use the room.

**Fix.** [A shortage holds back only the donors that take its model](../choices-in-placement.md).

**Cost.** Up to three more rounds in a plan.

**Test.** `TestAModelThatDoesNotFitHoldsBackNoDonorThatLeavesItOut`.
