# Another user's chat with a new version evicted slices of the version that the owner had pulled in full

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** The two shared half of their weights, and the old one could then not be exported offline.

**Cause.** An earlier fix counted all the slices that two versions share as the chat's own.

**Fix.** That rule is gone.

**Test.** `TestAGuestSparesWhatAPulledVersionSharesWithTheNewOne`.
