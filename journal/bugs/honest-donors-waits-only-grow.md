# An honest donor's wait after a failed audit only ever grew

**Fixed.**

**Found by** an outside reading of the donor's code.

**How it showed.** A test showed it: each failure doubled the wait, up to an hour, however long ago the last had been.

**Cause.** The count of failures was never lowered.

**Fix.** Every 30 passes in a row take one failure off the count.

**Test.** `TestFailuresLongAgoDoNotLengthenTheWait`.
