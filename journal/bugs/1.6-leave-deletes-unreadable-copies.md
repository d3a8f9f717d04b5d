# `leave` deleted last copies that it was not allowed to read

**Fixed.**

**Found by** an outside test of copies and repair.

**How it showed.** The files belonged to root. `leave` handed none on, removed them all, and exited 0.

**Cause.** An unreadable file leaves the store's index but stays on the disk. `leave` took an empty index to mean an empty folder.

**Fix.** `leave` looks at the folder itself, under the lock. If a whole slice is left, or the folder cannot be listed, it deletes nothing more and says why. It also leaves files that are not its own.

**Test.** `TestLeaveKeepsWhatItCannotReadAndWhatIsNotItsOwn`.
