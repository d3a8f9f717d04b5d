# A pull that could not fit beside files shared with the donor evicted other models, and failed

**Fixed.**

**Found by** an outside test of the fixes to a volunteer's data.

**How it showed.** It passed the check for room, and a pulled model was lost.

**Cause.** The check counted the shared files as space that eviction would free.

**Fix.** It leaves them out, unless they are among the wanted slices.

**Test.** `TestFilesThatTheSiblingSharesAreNoRoomForAPull`.
