# A donor never got under its cap if its witness read less than about 4 MB/s

**Fixed.**

**Found by** an outside test of the fixes to copies and repair.

**How it showed.** In 130 s the witness read 309 MB, and nothing was deleted.

**Cause.** A challenge ended after 30 s, which is just when its answers went stale.

**Fix.** It ends after 25 s, and what has been proved by then is deleted. A witness that has failed once may take all that time over one slice.

**Test.** `TestWhatASlowWitnessHasProvedIsDeletedWhileItIsFresh`.
