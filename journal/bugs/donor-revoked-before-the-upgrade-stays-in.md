# A donor that 82c33128 had revoked by its id stayed in the swarm

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** `invite --list` called it revoked, and it connected to the upgraded tracker.

**Cause.** Nodes read only [the new list](revoked-present-donor-stays-in.md).

**Fix.** In a swarm that has declared no theft, any revoked key shuts its id out. The first theft copies those keys to the new list.

**Cost.** Where 82c33128 has also declared a theft, the donor must be revoked again.

**Test.** `TestADonorThatAnEarlierBuildRevokedIsOutUntilItHasAnEnrolledInvite`, and the script `donor-revoked-before-the-upgrade-stays-in`.
