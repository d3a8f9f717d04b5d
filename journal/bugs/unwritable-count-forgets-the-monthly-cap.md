# On a full disk where the count of traffic cannot be written over, each command forgets its traffic

**Open.**

**Found by** a review of [the fix for a full disk](full-disk-forgets-the-monthly-cap.md).

**How it showed.** The slices were on a drive of their own, and the data folder had no count yet when its disk filled. Four pulls fetched twice the `monthly-cap`.

**Cause.** A new count needs room. So does writing over an old one, on a file system that never writes in place.

**What was tried.** That fix writes over the old count, which helps everywhere else. Stopping all traffic while the count cannot be saved would close the gap, but was not done, since chats that have room for their slices would then fail.

**Meanwhile,** make room on the disk of the data folder. The log warns when the count cannot be saved.

**Test.** `TestAFullDiskWithNoCountYetKeepsToTheMonthlyCap` shows it.
