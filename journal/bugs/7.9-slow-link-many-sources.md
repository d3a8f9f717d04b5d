# On a slow link a chat asked many holders at once, and failed while its link was full

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** At 512 kbit/s with 20 holders, 8 of 9 chats failed after a minute. Each link had carried 4 MB, and no whole chunk.

**Cause.** A new downlink is assumed to be fast, so every holder was asked for several chunks. They flooded the link, so that hardly any bytes arrived in order. A message counted only when it was whole, and its sender was dropped for a ping that waited behind it.

**Fix.** Bytes that arrive count as a sign of life, even behind a lost packet, and each chunk of a slow message is kept as it becomes whole. If no chunk has come for 8 s, and more sources are sending than could each deliver one in 12 s, the node hangs up on them. It then asks only as many at a time as can each deliver one in 6 s, and tries one more every 15 s. Keeping the senders that had got furthest was tried first, and failed: they had too many lost packets to repeat. Chats now go on at 512 and 256 kbit/s.

**Cost.** On such a link the first 10 s or so are wasted, and only a third to two thirds of the first 100 s bring whole chunks. On a quarter of `launch-small`, with one run each on a busy machine, p99 excess was 14.2 s before all of these fixes and 15.3 s after, and the mean 6.1 s and 6.3 s.

**Test.** `TestASlowLinkIsLeftToAFewSources`, `TestSourcesThatOnlyTrickleDoNotMakeTheLinkSeemSlow` and `TestEachChunkOfASlowMessageIsKeptAsItBecomesWhole`.
