# A crowd behind NAT choked a slow host, and nearly every chat failed

**Fixed.**

**Found by** an outside test at the system's limits.

**How it showed.** Of sixty first chats at a `host` with 2 Mbit/s, 54 of them behind NAT, 56 failed. In 90 s the host sent 20 MB, and nobody got a slice.

**Cause.** After 10 s without a chunk, each chat dialled every candidate through the tracker, 32 at once, also those that had next to nothing. The handshakes drowned the seed's chunks and its "busy", which kept everybody stuck.

**Fix.** `circuitRation` decides. While a seed that may have the slice sends bytes or says "busy", a node opens one circuit at a time, only to a holder of the whole slice, with gaps that double from 5 to 80 s until one delivers.
With no such seed it opens two at a time for each slice, and all after 30 s, since the best holders may be dead or lying. In the script no chat failed within 150 s, and the host held 75 descriptors, where it had held 800.

That ration has since given way to [asking the tracker](../spare-circuits.md), which knows whether it shares the seed's link.

**Why not "no circuit while the seed is busy".** A chat cannot tell whether the tracker shares the seed's link. Where it does not, circuits are all that a crowd behind symmetric NATs has besides the seed.

**What failed.** Counting a seed as talking only while it had no penalty. A slow seed is penalised for being slow, which is just when the ration is needed.

**Cost.** Beside a busy seed, a chat finds a live holder among dead ones later. None of the script's chats had been answered within its 150 s either, on two cores.

**Test.** `TestScripts/circuits`.
