# A waiting `release --when-ready` undid a later `publish` or `withdraw`

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The older, staged version replaced one that was published while the command waited.

**Cause.** It checked only that its version was still staged.

**Fix.** It stops, and releases nothing, once the name stands for another version than when it began.

**Cost.** The operator must run it again.

**Test.** `TestAWaitingReleaseUndoesNoLaterChangeOfItsModel`.
