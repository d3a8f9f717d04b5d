# Where nobody was enrolled, slices that a donor relayed filled its disk with spare copies

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** One chat from behind a symmetric NAT took a donor from 50% to 94% full, and 39 slices of the next model then lacked their three copies.

**Cause.** Only the tracker kept spare copies to half of each disk. A donor stored what it fetched for a neighbour up to the last 5%, and nothing evicts those copies.

**Fix.** There a donor stores a relayed slice only while half of its `disk` stays free, and otherwise passes it on from memory.

**Cost.** It may fetch the same slice again for a later chat. A donor whose drive has less free than half of its `disk` stores no relayed slice.

**Test.** `TestWhereNobodyIsTrustedRelayedSlicesFillOnlyHalfOfADonor`.
