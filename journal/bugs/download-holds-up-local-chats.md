# A chat whose weights were all here waited out another chat's download

**Fixed.**

**Found by** an outside test of the engine.

**How it showed.** With the swarm out of reach, a request for two tokens took 58 s beside a chat that lacked a slice, if the cache was smaller than the model or the model had a lookup table.

**Cause.** There were two ways to wait for slices, and only one gave up the turn. A chat that was alone with a small cache, every lookup of a table, and every second try took the other.

**Fix.** There is one way. The same request now takes 0.2 s at most. See [how a chat waits for slices](../waiting-for-slices.md).

**Cost.** With a GPU, a pass cannot be left half done, so a download still keeps the turn. The default there is one chat at a time.

**Test.** `TestAChatPassesAnyKindOfDownload`, and the script `download-holds-up-local-chats`.
