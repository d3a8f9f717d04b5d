# With no source and a small cache, chats failed one after another

**Fixed.**

**Found by** an outside test of thin and failing links.

**How it showed.** Six chats on three models began at once, in a cache with room for one turn, after the only source had died. With a patience of 10 s, the last failed after up to 62 s.

**Cause.** Turns queue for room with no limit, and each one's patience began only with its first fetch.

**Fix.** If a download has given up while a turn was queued, the turn's first fetch counts that wait as spent. It does so only while no source of its own slices is known, and still searches for a tenth of its patience.

**What was tried.** Failing every queued turn with the first was weighed. But another model may well have a holder. So was counting every wait, but a turn that was queued behind a long local reply would then have no patience left for a short outage.

**Cost.** Each place in the queue still adds that tenth. A chat whose weights are all here still waits behind those that have no source.

**Test.** `TestAQueuedChatCountsItsWaitUntilAChunkComes`, `TestAWaitForRoomCountsOnceAndOnlyIfADownloadGaveUp`
