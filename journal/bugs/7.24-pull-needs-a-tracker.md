# With the host down, `pull` failed for want of the popularity counts

**Fixed.**

**Found by** an outside test that recorded clients' requests under faults.

**How it showed.** It failed in 2 s, though donors had every slice.

**Cause.** It gave up when no tracker said which experts are popular.

**Fix.** It goes on with the dense weights and the usage profile in the catalogue.

**Test.** `TestPullNeedsNoTrackerForThePopularExperts`.
