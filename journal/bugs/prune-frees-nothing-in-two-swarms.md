# `rm --withdrawn` could not free a model that two swarms had both withdrawn

**Fixed.**

**Found by** an outside test of the fixes to a volunteer's data.

**How it showed.** It freed 0 B in each.

**Cause.** After the fix for a version that is listed again, it marked nothing as removed, so each swarm's manifest protected the other's slices.

**Fix.** It marks the retired versions again, and first clears the mark of a listed version that takes the place of one in use.

**Test.** `TestPruneFreesWhatTwoSwarmsHaveWithdrawn`.
