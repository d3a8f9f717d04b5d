# While the tracker was down, a lowered `disk` freed nothing

**Fixed.**

**Found by** an outside test of donated copies.

**How it showed.** After 90 s the donor had all 110 slices, with the seed in reach. Its log blamed the seed.

**Cause.** A slice for which no tracker answered was no candidate.

**Fix.** After 15 s with no tracker, the donor asks the seeds that it remembers, and web servers, for its proofs. For the order it asks the donors that it remembers what they keep.

**Cost.** It may know of only some other copies. Retired slices, and `leave`, still wait for a tracker, since only that can confirm the catalogue or hand copies on.

**Test.** `TestALoweredCapIsMetWithNoTracker`, and the script of this name.
