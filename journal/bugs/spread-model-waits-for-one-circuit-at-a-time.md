# A model that was spread over donors behind NAT came one holder at a time

**Fixed.** No release had it.

**Found by** an outside test of [the ration of circuits](crowd-behind-nat-chokes-a-slow-host.md).

**How it showed.** With 24 donors behind symmetric NATs, and a seed that lacked the file, a first chat took 93 s. It took 13 s with ed313c81.

**Cause.** A seed that was sending another model counted as one that the chat could wait for. And once one circuit delivered, the other slices counted as queued and not as stuck, so each further holder cost a new stall.

**Fix.** Only a seed that may have the slice holds circuits back. Otherwise the ration is for each slice.

**Test.** The last story of `TestScripts/circuits`.
