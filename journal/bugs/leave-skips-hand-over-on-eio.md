# One failed listing of the slices made `leave` delete the last copies with no hand-over

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** After one `EIO`, it deleted 26 last copies and said that 0 B was free again.

**Cause.** It took a failed listing for an empty one, and then removed the whole folder.

**Fix.** It lists the folder afresh under the lock, and deletes nothing if that fails or shows a whole slice.

**Test.** `TestLeaveKeepsWhatItCannotReadAndWhatIsNotItsOwn` covers the fresh listing, though not one that fails.
