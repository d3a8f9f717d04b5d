# After a kill, a cache deleted another 256 MB under a snapshot that cannot be seen

**Fixed.**

**Found by** an outside test of the latest fixes.

**How it showed.** Each command that followed a killed one deleted more of another model, and freed nothing.

**Cause.** The file that carries [the pause](../deleting-for-room.md) was written only at a clean close, and [a later fix](gone-snapshot-still-stops-eviction.md) deleted it at each start.

**Fix.** The file is made as soon as deletions are found to free nothing, and deleted as soon as that ends.

**Test.** `TestAKillDoesNotForgetThatEvictionFreesNothing`, and the script `kill-forgets-that-deleting-frees-nothing`.
