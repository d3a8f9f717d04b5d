# A moved donor that fetched an unreadable slice again could delete the earlier swarm's last copy of it

**Fixed.**

**Found by** an outside reading of the code.

**How it showed.** Both swarms listed the same file, and one slice could not be read when the donor started in the second. A lower `disk` then deleted that slice on the word of the second swarm's seed.

**Cause.** Whatever the store did not count before a fetch was [recorded as this swarm's](late-drive-loses-other-swarms-copies.md), and it does not count a file that it cannot read.

**Fix.** A slice is recorded only if there was surely no file of it.

**Test.** `TestASliceThatAMovedDonorFetchesAgainIsStillTheEarlierSwarms`.
