# Two background pulls that did not fit together evicted an earlier model

**Fixed.**

**Found by** an outside test of a volunteer's data.

**How it showed.** Both were accepted, and 5 of the earlier model's 66 slices were left.

**Cause.** Each checked only its own needs, and the exchange let any fetch that had a caller evict.

**Fix.** A fetch in idle time never evicts. A background pull that does not fit beside the others is refused.

**Test.** `TestAFetchInIdleTimeEvictsNothing`, `TestBackgroundPullsMustFitTogetherAndSurviveAKill`.
