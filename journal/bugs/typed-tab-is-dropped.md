# The line editor dropped a typed Tab

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The words on both sides of it reached the model as one. A pasted Tab was kept, if the terminal marks what is pasted.

**Cause.** Tab asked for a completion, and there are none.

**Fix.** Tab inserts itself.

**Test.** `TestATypedTabReachesTheModel`
