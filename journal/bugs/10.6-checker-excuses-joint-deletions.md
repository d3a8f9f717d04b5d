# The storm's checker would have let two donors delete the last two copies together

**Fixed.**

**Found by** an outside review of the tests.

**How it showed.** It was reasoned: each of the two counted as the other's holder.

**Cause.** A deleted slice's other holders included every donor that had had it in the last 15 s.

**Fix.** A donor that has deleted the slice itself counts only if it was shrinking, and only if some other donor has not deleted it.

**Test.** `TestDonorsThatHaveBothDeletedASliceAreNotEachOthersHolders`.
