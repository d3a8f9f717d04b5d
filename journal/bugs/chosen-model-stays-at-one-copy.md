# A model that donors had chosen with `--only` stayed at one copy, beside their empty disks

**Fixed.**

**Found by** an outside test of donors' copies.

**How it showed.** Four donors gave 10 MB each to a 2 MB model, in a swarm that also listed one too large for them. After 60 s every slice had one copy.

**Cause.** The large model's first copies found no donor, and no slice may get a second copy while another lacks its first.

**Fix.** [A shortage holds back only the donors that take its model](../choices-in-placement.md).

**Cost.** Up to three more rounds in a plan.

**Test.** `TestAModelThatDoesNotFitHoldsBackNoDonorThatLeavesItOut`, `TestChosenModelsGetTheirCopiesAndPlacementComesToRest`.
