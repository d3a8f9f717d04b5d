# With a second seed, publishers were refused, or their change looked like a theft

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** They were told to wait for donors that were online.

**Cause.** Any seed with the key took requests, and the newest was asked first.

**Fix.** Only the seed with a tracker in its data folder answers, and those beside trackers are asked first.

**Cost.** Publishers wait while that seed is down.

**Test.** `TestOnlyTheOperatorsOwnSeedSignsForPublishers`, and the script `second-seed-locks-publishers-out`.
