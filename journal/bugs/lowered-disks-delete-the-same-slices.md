# Donors that shrank at the same time deleted the same slices

**Fixed.**

**Found by** an outside test of donated copies.

**How it showed.** Six donors shed at once, which left room for 3.6 copies. About 16 of 110 slices ended below three, some at one, while over 20 kept five or six.

**Cause.** Each ranked its slices once, broke ties at random, and worked through that plan however long the proofs took.

**Fix.** [The order of deletion](../order-of-deletion.md) has a slice's three highest-ranked holders give it up last. Each batch is also looked up again just before it is deleted.

**Cost.** One more lookup for each batch.

**Test.** `TestDonorsThatShrinkAtOneMomentTakeDifferentSlices`, `TestASliceThatHasBecomeScarceSinceThePlanIsSpared`, and the script of this name.
