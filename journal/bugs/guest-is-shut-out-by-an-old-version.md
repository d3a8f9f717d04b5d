# After a new header, another user's chats with a model failed for lack of room

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** In a cache smaller than the model, they waited 20 s and failed with no remedy named.

**Cause.** The fix for another user's evictions spared every slice of the owner's old version, and those were the new version's slices too.

**Fix.** A chat that shares spared slices uses what room is left beside them. If there is none, it is refused at once, and the error names the remedy.

**Cost.** The owner's replaced version may be the last copy, so [it is still spared](guest-evicts-a-replaced-version.md). If that fills the cache, other users are refused until the owner runs `kestrel rm --withdrawn`.

**Test.** `TestAGuestSharesTheWeightsThatANewVersionHasKept`, `TestAGuestChatsInTheRoomThatAReplacedVersionLeaves`.
