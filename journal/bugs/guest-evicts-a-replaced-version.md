# Another user's chat evicted what the owner had of a replaced version

**Fixed.**

**Found by** a review of the promises, which had been given an exception for it.

**How it showed.** The owner's chats had filled the cache, and the operator replaced the model. Another user's chat with the new version then evicted the old one's slices, which the owner's conversations still needed, and which the swarm may no longer have had.

**Cause.** [An earlier fix](replacement-shuts-out-the-page.md) let a replaced version that was not here in full make way for its successor.

**Fix.** That rule is gone, so every version of the owner's is spared alike.

**Cost.** If the replaced version fills the cache, other users' chats are refused until the owner runs `kestrel rm --withdrawn`, or raises `cache`. The error says so.

**Test.** `TestAGuestEvictsNothingOfAReplacedVersion`.
