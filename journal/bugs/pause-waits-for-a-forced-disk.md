# `pause` stopped nothing until `config disk --force` had ended

**Fixed.**

**Found by** an outside test of a volunteer's stored data and caps.

**How it showed.** With the server down, `pause` took 10 s, in which the donor sent 5 MB.

**Cause.** The forced deletion held the lock on the settings while it waited for answers.

**Fix.** It runs without that lock, and [a pause ends it](paused-force-deletes-last-copies.md). So does another change of `disk`, since the owner has forced only the first size.

**Cost.** None.

**Test.** `TestAPauseOrAnotherCapEndsAForcedDeletion`, and the script of this name.
