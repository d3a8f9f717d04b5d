# A cache that was too small for a pulled model still deleted it, at a smaller model's first chat

**Fixed.**

**Found by** an outside test of the fixes to a volunteer's data.

**How it showed.** With `serve --cache 900kB`, one chat with a small model left none of the large one's slices.

**Cause.** Only trimming and `config` checked the cap against every model in the cache.

**Fix.** The store checks it before any eviction down to the cap.

**Cost.** The smaller model is refused too, until the cap is raised or the larger model is removed.

**Test.** `TestASmallerModelDoesNotEvictDownToARefusedCap`.
