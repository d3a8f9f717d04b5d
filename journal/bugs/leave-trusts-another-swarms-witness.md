# Where two swarms listed the same file, a witness in one let a donor delete the other's last copies

**Fixed.**

**Found by** an outside test of the fixes to copies and repair.

**How it showed.** `leave` deleted 110 of 110 slices on the word of the second swarm's seed, and chats in the first then failed.

**Cause.** Slices are shared by hash, and shedding and eviction looked only at the current swarm.

**Fix.** They skip a slice that another of the donor's swarms lists. `leave` hands such a slice on in each swarm, and deletes it in the last.

**Cost.** A donor that has moved between two such swarms stays over a lowered cap until it has run `leave`, or the owner forces it.

**Test.** `TestASliceThatAnotherSwarmListsTooIsNotDeletedOnThisSwarmsWord` and `TestLeaveHandsASliceOnInEverySwarmThatListsIt`.
