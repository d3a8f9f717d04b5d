# `leave` waited for ever for an heir whose disk had hung

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** It was still waiting after 760 s, with every slice on two other donors.

**Cause.** The tracker's ten minutes applied only to heirs that were silent or reading their disks. One that counted and had room was waited for with no limit.

**Fix.** One limit covers every heir: the leaver is released once none of its slices has gained a copy for ten minutes. A slow heir needs that long, and the tracker cannot tell the two apart.
The heir itself can. Once no write has ended for 30 s, it gives its orders back and offers no room, so the leaver need not wait that long.

**Test.** `TestALeavingDonorIsToldForTenMinutesThatAnHeirIsAtWork` and `TestADiskWhoseWritesHangIsNoticed`.
