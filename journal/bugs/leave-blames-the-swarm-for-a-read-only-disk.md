# On a read-only disk, `leave` said that no other copy was proved, and advised `--force`

**Fixed.**

**Found by** an outside search for lost data.

**How it showed.** The seed had every slice, and yet `leave` kept all 130 "because no other copy of them was proved". After a lowered `disk`, 65 sound copies stopped counting although their files stayed.

**Cause.** `Store.Delete` threw away the list of files that it could not unlink, and reported them as deleted.

**Fix.** It takes such a file back, and returns the error. `leave` reports that. Taking files back made the count of those left flicker, which by our reading `leave` could take for progress without end: one run lasted 141 s, and another 69. Only a new low counts now. That can still renew its patience once, and a later run took 131 s.

**Cost.** None.

**Test.** `TestASliceThatTheDiskWillNotDeleteStillCounts`, and the script of this name.
