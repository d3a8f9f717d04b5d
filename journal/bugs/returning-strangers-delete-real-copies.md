# Where nobody was enrolled, a stranger who came back had real copies deleted, down to one

**Fixed.**

**Found by** an outside test of the second round of fixes to copies.

**How it showed.** Three names took a new model and left. When they returned, three real donors deleted half of their disks, though nothing needed the room.

**Cause.** A copy could be deleted on the word of donors that had had the slice first, however long they had been away.

**Fix.** Narrowing that rule [was not enough](returning-stranger-undoes-a-third-copy.md), so it is gone. [Nothing is evicted](../whom-to-trust.md) until the operator says whom to trust.

**Test.** `TestStrangersWhoComeBackGetNoCopyEvicted`.
