# A member who asked for chunks and read nothing held 3 MB of the seed's memory with each connection

**Fixed.**

**Found by** an outside test of the project's security.

**How it showed.** One address opened 250 connections and sent 0.2 MB. The seed grew by 750 MB.

**Cause.** A batch of up to 2 MiB was built for each, and stayed in memory until its write timed out. Nothing bounded their sum. Control messages that waited for such a peer were limited only by their number.

**Fix.** Once 8 MiB is waiting to be written to one network, its peers get one chunk at a time, and from 32 MiB on they get nothing. Buffers are pooled by size, so that a short message cannot hold a large one. Waiting control messages are kept encoded, and a peer that leaves 1 MiB of them is dropped. Before the limit of 32 MiB, the same attack cost 87 MB, which was one chunk for each connection. It now costs 36 MB.

**Cost.** Honest peers in the attacker's network get smaller batches, which take more CPU, or must wait until its writes have timed out.

**Test.** `TestANetworkThatReadsNothingIsSentOneChunkAtATime`, `TestANetworkThatGoesOnReadingNothingIsSentNoMore` and `TestAPeerThatReadsNothingHoldsFewBytesOfMessages`.
