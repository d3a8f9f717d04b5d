# With the tracker down, the wait before redialling the seed outlasted a chat

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** After a cut of three minutes, the next chat failed although the seed was in reach throughout it.

**Cause.** The wait before a stand-in is dialled again doubled up to two minutes, and a chat did not shorten it.

**Fix.** While a query is waiting, a seed is dialled again within 8 s, and a donor that could not be reached within 20 s. Otherwise the wait for a seed is at most 30 s.

**Test.** `TestAWaitingChatDoesNotSitOutTheSeedsBackoff`.
