# After a new header, another user's chats with a model failed for lack of room

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** In a cache smaller than the model, they waited 20 s and failed with no remedy named.

**Cause.** The fix for another user's evictions spared every slice of the owner's old version, and those were the new version's slices too.

**Fix.** A replaced version that is not here in full makes way for its successor. A chat with another model that shares spared slices is refused at once if it has no room.

**Cost.** The owner's replaced version may be the last copy, so if it is here in full, it is still spared. If that fills the cache, other users are refused until the owner runs `kestrel rm --withdrawn`.

**Test.** `TestAGuestSharesTheWeightsThatANewVersionHasKept`.
