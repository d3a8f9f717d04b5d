# A move that was resumed after `rm` offered a private chat's weights

**Fixed.**

**Found by** an outside test of the fixes to disks and folders.

**How it showed.** `rm` ended privacy, and kept the unfinished file. A second move took its slices back, and `serve` uploaded them.

**Cause.** Nothing in such a file says how its slices were fetched.

**Fix.** A machine whose privacy has ended since the move last ran takes unknown slices from an unfinished move's file only while it is private, and the error says so. Marking them private afterwards would not do, since a running public node offers a slice at once.

**Cost.** On such a machine, even a harmless unfinished file needs `--private`. Another machine cannot tell, and takes it.

**Test.** `TestAForgottenPrivateMoveIsTakenBackOnlyInPrivate`, and the script `resumed-move-offers-private-weights`.
