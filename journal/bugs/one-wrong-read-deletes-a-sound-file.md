# One wrong reading deleted a slice's file, even if that file was sound

**Fixed.**

**Found by** an outside reading of the code.

**How it showed.** In a test, a rotten file was replaced by a sound copy while the store had it open. The next read deleted the sound one. A fault in memory would do the same.

**Cause.** The store deleted whatever had the name, after one mismatch.

**Fix.** It first opens the file by name and verifies it. If that passes, the file stays, and counts again within 10 s. Wrong bytes that the system has cached still read wrong twice.

**Cost.** A damaged slice is read once more.

**Test.** `TestASoundFileIsNotDeletedForTheRottenOneThatItReplaced`.
