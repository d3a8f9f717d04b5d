# A damaged slice failed a chat at once if the cache was crowded

**Fixed.**

**Found by** a review of the cache.

**How it showed.** In a test, a chat that read a damaged slice failed with `no room`, although there was room a second later.

**Cause.** Dropping the damaged file frees its room, which another download can take. Only a slice's first fetch waited for room.

**Fix.** The fetch waits for room too: for as long as another download is under way, and otherwise for 20 s.

**Test.** `TestADamagedSliceWaitsForRoom`.
