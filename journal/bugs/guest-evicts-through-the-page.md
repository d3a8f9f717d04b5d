# Another user who chatted on the chat page counted as the owner, and evicted the owner's model

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** The owner's offline chat then failed. The same chat through the API evicted nothing.

**Cause.** Only a POST was marked as coming from another user, and the page begins a reply with a PUT.

**Fix.** Every request but a GET or a HEAD is marked.

**Test.** `TestOnlyTheOwnerDeletesWeightsWithoutAKey`.
