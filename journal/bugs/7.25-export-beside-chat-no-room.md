# `export` through a small cache failed if a chat was going on

**Fixed.**

**Found by** an outside test that recorded clients' requests under faults.

**How it showed.** About half of such exports ended with `no room on this disk`.

**Cause.** Its batches were sized for the whole cache, and it did not try again.

**Fix.** It leaves half of the cache to chats. If a batch finds no room, it takes one slice at a time, and waits for as long as chats are running. A pull waits in the same way.

**Test.** `TestAnExportFindsRoomBesideAChat`.
