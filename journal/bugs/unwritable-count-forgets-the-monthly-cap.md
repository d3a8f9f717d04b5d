# On a full disk where the count of traffic could not be written over, each command forgot its traffic

**Fixed.**

**Found by** a review of [the fix for a full disk](full-disk-forgets-the-monthly-cap.md).

**How it showed.** The slices were on a drive of their own, and the data folder had no count yet when its disk filled. Four pulls fetched twice the `monthly-cap`.

**Cause.** A new count needs room. So does writing over an old one, on a file system that never writes in place.

**Fix.** Under a `monthly-cap`, a process saves its count before any traffic, and stops all traffic whenever a save has failed. It tries again each second.

**Cost.** On such a disk, a machine with a cap is paused until there is room, even if its slices have room elsewhere, and says why. Chats whose weights are here still work. Each start under a cap writes one more small file.

**Test.** `TestAFullDiskWithNoCountYetKeepsToTheMonthlyCap` and `TestACapStopsTrafficWhileItsCountCannotBeSaved`.
