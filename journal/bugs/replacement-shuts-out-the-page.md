# After the operator replaced a model, another user's chats were refused with no clear remedy if the cache was full

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** The cache held only what the owner's chats had fetched of the old version. The chat page of a system service then got 503 until the owner chatted or removed that version.

**Cause.** The fix for another user's evictions spared the replaced version as it does any other model of the owner's.

**Fix.** The refusal comes at once, and names `kestrel rm --withdrawn`, after which the chat works. For a time a replaced version made way instead, but [that lost weights of the owner's](guest-evicts-a-replaced-version.md).

**Cost.** A replaced version that fills the cache leaves other users no room until the owner removes it, or raises `cache`. With `--api-key`, everybody who has the key counts as the owner.

**Test.** `TestAGuestEvictsNothingOfAReplacedVersion`.
