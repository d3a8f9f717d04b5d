# With no tracker, donors that were forced in turn lost a quarter of a model that fitted

**Fixed.**

**Found by** an outside test of lost data.

**How it showed.** Four mirrors had each filled from the seed while the others were off. The operator's machine died, and each was forced to 30%. About 50 of 201 slices ended on no disk.

**Cause.** A donor first looked up the other holders of its slices after 15 minutes. Until then it remembered none, and deleted blindly.

**Fix.** [`--force` needs a proof of each slice](../forced-caps.md), so a donor that knows nobody deletes nothing. It also looks after 2 s, and then at intervals that double up to 15 minutes.

**Cost.** Eight more lookups of 32 slices at each start.

**Test.** `TestWithNoTrackerAForcedCapTakesSpareRetiredCopiesBeforeWhatOnlyTheSeedHas`, `TestAPausedDonorSavesAForcedCapButDeletesNothingBlindly`.
