# A donor that moved to another swarm deleted the first swarm's copies for room, with no witness

**Fixed.**

**Found by** a review of the guide's own limits.

**How it showed.** It was reasoned, and a test then showed it.

**Cause.** Those slices were marked obsolete, like a withdrawn model's.

**Fix.** They count as used room, and stay until `leave` hands them on in their own swarm, or the owner forces the cap. The donor logs how much they take, and what to do.

**Cost.** Until then the new swarm gets only the rest of the donated disk.

**Test.** `TestWhatWasDonatedToAnotherSwarmIsNotDeletedForRoom`.
