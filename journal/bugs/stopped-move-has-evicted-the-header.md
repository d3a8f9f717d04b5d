# `export --move` evicted the model's own header

**Fixed.**

**Found by** an outside test of disks and folders.

**How it showed.** A move through a small cache stopped when the seed went away. A chat that had worked offline then failed, since the header was in neither the cache nor the file.

**Cause.** The first slice is written last, and nothing held it while the missing ones were fetched. Steps were sized by the disk alone, so one could also evict 256 MB of other models.

**Fix.** The first slice is pinned for the whole move. A step fetches only what fits in the cache's spare room, or else one slice.

**Cost.** A move through a full cache fetches one slice at a time.

**Test.** `TestAStoppedMoveHasEvictedNeitherItsHeaderNorAnotherModel`, and the script `stopped-move-has-evicted-the-header`.
