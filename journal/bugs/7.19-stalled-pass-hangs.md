# A chat had neither a reply nor an error when llama.cpp stopped inside a pass

**Fixed.**

**Found by** reading the code, and shown by an outside test of the engines.

**How it showed.** With the computing thread stopped, as a hung disk or driver would stop it, the client got only keep-alives.

**Cause.** Heartbeats came from a goroutine of their own, whatever the computing thread did.

**Fix.** The child counts the parts of graphs that it computes and the slices that it reads. It ends itself if the count stands still for a minute while it is idle or has a stuck thread, or for 30 minutes while it spins. Time spent waiting for the parent does not count. The parent gives up a child that cannot be killed.

**Cost.** One layer that takes over 30 minutes now fails its chat. A spinning child that runs a whole file is not caught, since its passes are not divided.

**Test.** `TestAChatFailsWhenItsComputationStalls`, `TestOnlyAComputationThatHasStoppedIsStalled`.
