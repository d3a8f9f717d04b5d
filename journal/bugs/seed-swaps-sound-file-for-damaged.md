# A seed closed the last sound copy of a model for a replacement that only a sample had verified

**Fixed.**

**Found by** an outside test of the fixes to copies and repair.

**How it showed.** The new file had three bad bytes, and those three slices then existed nowhere.

**Cause.** The [first fix](1.2-seed-vouches-for-a-deleted-file.md) verified 16 slices of a file that was put back.

**Fix.** The seed verifies all of it, in the background, and goes on serving from the old file meanwhile.

**Cost.** Until a large file has been read, `/healthz` stays red and the seed is no witness.

**Test.** `TestOriginServesButDoesNotVouchForADeletedOrReplacedFile`.
