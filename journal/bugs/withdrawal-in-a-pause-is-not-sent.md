# A withdrawal did not reach a second tracker while the seed was paused

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** `withdraw --despite-pause` succeeded in silence, and newcomers were served the model until the pause ended.

**Cause.** The command left it to the seed to pass the change on.

**Fix.** It sends the catalogue to the trackers itself, as `ban` does, and says if it could not.

**Cost.** `withdraw` waits a few seconds for a tracker that does not answer.

**Test.** `TestAWithdrawalInAPauseReachesASecondTracker`.
