# Slow donors could hold all of the seed's places for first copies

**Fixed.**

**Found by** an outside test of copies and repair.

**How it showed.** With ten donors at 100 kbit/s and three fast ones, 3 of 101 slices had a copy after 55 s. Now 84 have.

**Cause.** Only eight first copies are on order at a time, and each kept its place for 70 s, in case it was the seed that was slow.

**Fix.** While the seeds report that under half of their uplinks is in use, an order keeps its place for only 6 s. A web server reports nothing, so its places are still kept.

**Test.** `TestSlowDonorsDoNotKeepTheOthersFromAnIdleSeed`.
