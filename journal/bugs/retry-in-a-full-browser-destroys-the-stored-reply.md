# Retry in a full browser still destroyed the stored reply

**Fixed.**

**Found by** an outside test of the first fix.

**How it showed.** The copy did not fit, and the original was overwritten all the same.

**Cause.** `retry` did not look whether the copy had been saved.

**Fix.** The new attempt then goes into the copy, which the page shows as unsaved.

**Test.** `TestRetryLeavesTheStoredReplyIfThereIsNoRoomForABranch`.
