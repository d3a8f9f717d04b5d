# After the operator replaced a model, another user's chats were refused for good if the cache was full

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** The cache held only what the owner's chats had fetched of the old version. The chat page of a system service then got 503 until the owner chatted or removed that version.

**Cause.** The fix for another user's evictions spared the replaced version as it does any other model of the owner's.

**Fix.** A replaced version makes way for chats with its successor, unless it is on the disk in full.

**Cost.** A replaced version that is here in full can still leave other users no room, until the owner runs `kestrel rm --withdrawn`. The error says so.

**Test.** `TestAReplacedVersionMakesWayForAGuestUnlessItIsWhole`.
