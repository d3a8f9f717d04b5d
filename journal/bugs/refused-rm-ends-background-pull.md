# `rm` cancelled a background pull although it was refused, and `rm --withdrawn` one that would have followed the new version

**Fixed.**

**Found by** reading the code.

**How it showed.** The download stopped for good, without a word.

**Cause.** The goals were dropped before anything else was done.

**Fix.** They are dropped only once the weights have been deleted. A goal first passes to a listed version that has mostly the same weights.

**Test.** `TestARefusedRemovalLeavesTheBackgroundPull`, `TestPruneLetsABackgroundPullFollowTheNewVersion`.
