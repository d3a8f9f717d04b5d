# After the cache was lowered, a loaded model's chats failed

**Fixed.**

**Found by** an outside test of the engines.

**How it showed.** They failed after 20 s with `no room on this disk`, and worked after a restart.

**Cause.** How many slices to ask for at once was worked out when the model was loaded.

**Fix.** It is worked out for each request, from the cap and the free space. The cap is checked at each turn.

**Test.** `TestALoadedModelFollowsALoweredCache`.
