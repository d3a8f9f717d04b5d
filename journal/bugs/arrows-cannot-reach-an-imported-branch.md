# The arrows could not reach an imported branch

**Fixed.**

**Found by** an outside test of the first fix.

**How it showed.** An arrow swapped between two of three branches, and each said 1/3.

**Cause.** Branches of one age were ordered with the open one first.

**Fix.** Ties go by the turn's id.

**Test.** `TestTheOrderOfBranchesIsTheSameFromEachOfThem`.
