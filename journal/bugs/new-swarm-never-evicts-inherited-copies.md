# Where full donors have moved to a new swarm with the same model, no spare copy makes way for a repair

**Open.** It loses nothing, and is a cost of [sparing an earlier swarm's copies](leave-trusts-another-swarms-witness.md).

**Found by** an outside test of the swarm's core.

**How it showed.** The operator began a new swarm, as the guide says for a stolen root key. Two of eight full donors died, and 6 to 10 slices stayed at two copies beside 45 with four or five. `status` said `no room`, and asked for no disk.

**Cause.** A donor evicts no slice that it fetched for an earlier swarm, and the tracker is not told which those are.

**Why no fix is possible.** A donor sees the same whether the old swarm has ended or its server is down for a week. In the second case its copy may be that swarm's last, so only one of that swarm's anchors can permit the deletion, and none answers.
Nothing that the new swarm signs can stand in, since anybody can start a swarm that lists the same file. The old root key cannot sign the old swarm's end either, since a thief has it in just this case. So a copy that is kept for another swarm is not room.

**Tried.** Evicting on the word of the new swarm's witnesses [deleted the old swarm's last copies](leave-trusts-another-swarms-witness.md).
We then worked out, on paper, witnesses that say that they keep the slice for the same old swarm. Among honest donors that leaves three copies. But the old swarm's operator never trusted them, so the operator of any swarm that a donor had joined could destroy another's model with three liars.

**What has been mended.** Such a copy is now a witness whatever its rank, so a donor that has no tie to the old swarm can evict its own spare copy beside it.

**What to do.** Add disk. Or, if the old swarm has ended for good, have each owner stop the donor, delete that swarm's folder in `donor/swarms/`, and start it again. The slices that the new swarm lists stay, and the rest go after a week.

**Test.** `TestASurplusCopyThatAnEarlierSwarmListsMakesWayForARepair` is expected to fail. The safe behaviour is pinned by `TestACopyForAnEarlierSwarmIsNotEvictedOnThisSwarmsWord`, `TestAPinnedCopyOfLowerRankLetsAnotherBeEvicted`.
