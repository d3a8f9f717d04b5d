# A repair took minutes if another model had nobody to take it

**Fixed.**

**Found by** an outside test of donors' copies.

**How it showed.** After a death, 400 kB needed copying to an idle donor with `--only`. Some of it was still missing after 117 s.

**Cause.** A search ends after 32 misses, and nearly every draw was one of the other model's 6,002 slices.

**Fix.** [A shortage holds back only the donors that take its model](../choices-in-placement.md).

**Cost.** Up to three more rounds in a plan.

**Test.** `TestAModelThatDoesNotFitHoldsBackNoDonorThatLeavesItOut`.
