# On a full disk, each command forgot its traffic, so `monthly-cap` was never reached

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The slices were on a drive of their own, and the disk of the data folder was full. Chats went on fetching far beyond the cap.

**Cause.** The count was saved only by writing a new file, for which there was no room.

**Fix.** If that fails, the count is written over the old one, which takes no room.

**Cost.** That too can fail, on a file system that never writes in place or if nothing has been counted yet. That was [fixed later](unwritable-count-forgets-the-monthly-cap.md).

**Test.** `TestAFullDiskDoesNotLoseTheCountOfTraffic`.
