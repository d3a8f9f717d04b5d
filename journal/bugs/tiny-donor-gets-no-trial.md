# In a full swarm, a donor with room for one slice gets no trial while a missing slice has no source

**Open.**

**Found by** a review of the promises, and again by an outside test of placement.

**How it shows.** Nobody is trusted, the disks are nearly full, and a slice that lacks a copy has no source. An empty donor with room for under two slices stays on probation until the source is back. It has no copy to count meanwhile, so none is lost. 82c33128 counts it within seconds.

**Cause.** A trial is kept like any copy, and [no copy is evicted among strangers](../room-without-trust.md). So `tryOn` saves a tiny disk for the missing copy.

**Fixed in part.** The disk used to be saved even for a copy that could not use it, or had room elsewhere. Now it is saved only while no spare copy may be made at all, and a missing one would fit on it.

**What failed.** Giving a spare copy as the trial whenever no missing slice has a source. The donor then counts at once. But twelve such donors that joined one by one while the seed was away were all filled for good.
When it came back, its model's four slices got no copy, where they now get three each.

A delay before that trial only needs a longer absence to do the same. Nor does it help to ask whether the missing copies could all fit, since the tracker cannot know that more donors will come.
A fix needs a trial whose slice the donor drops afterwards. That changes the protocol, and has not been tried.

**Test.** `TestATinyDonorIsTriedInAFullSwarmWhileASliceHasNoSource` is expected to fail. `TestATinyDonorIsTriedOnASpareCopyIfNoMissingOneNeedsItsRoom` covers the part that is fixed.
`TestTrialsDoNotFillTinyDisksWithSpareCopies` and `TestTinyDonorsThatJoinWhileTheSeedIsAwayKeepTheirRoomForItsModel` guard the other side. Only the second catches the failed attempt.
