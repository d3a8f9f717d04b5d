# A new model's copies deleted a withdrawn model, although other donors had room for them ten times over

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** With no fault, and within 9 s, 74 of the withdrawn model's 90 slices were on no donor at all.

**Cause.** Placement took a retired model's room for empty room, for every copy up to the third. A full donor was drawn as readily as an empty one.

**Fix.** A copy may displace a retired model only if its slice lacks more copies than there are donors with free room for it. Donors that are only busy are waited for. A new slice also waits for one that fails or is late, until that has finished nothing for ten minutes. A slice that has lost a copy does not. Trials and moves follow the same rule.

**Cost.** While a retired model fills most disks, copies queue for the few donors that have free room. So a new model takes longer if those are slow. [A repair queues for only 10 s](some-repairs-outlast-their-bound.md).

**Test.** `TestOnlyCopiesThatHaveNoOtherRoomDisplaceARetiredModel`, `TestARepairTakesFreeRoomBeforeARetiredModels` and `TestDonorsWithRoomThatFailAreWaitedForOnlySoLong`. `TestARepairDoesNotWaitLongForASilentDonorWithFreeRoom` guards the other side.
