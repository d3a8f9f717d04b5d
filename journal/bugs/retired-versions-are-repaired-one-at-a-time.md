# Retired versions were repaired one at a time, two minutes apart

**Fixed.**

**Found by** an outside test of the fixes to repair.

**How it showed.** After a death, five of six withdrawn models still had two copies after 250 s.

**Cause.** A holder waited out the grace for a restart once for each version.

**Fix.** It counts all the versions, waits once, and repairs all that were short.

**Cost.** None.

**Test.** `TestRetiredVersionsThatAreShortTogetherWaitOnlyOnce`.
