# If the tracker was slow to answer, `ban` still announced a `publish` that was waiting for the seed

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** The tracker stalled for 4 s, and newcomers' chats then failed until the seed was back.

**Cause.** The [interim catalogue](invite-announces-unserved-model.md) went only by what a tracker had said within 3 s.

**Fix.** It also goes by the catalogues that this machine's tracker and seed have saved.

**Test.** `TestAWaitingModelIsHeldBackThoughNoTrackerAnswers`.
