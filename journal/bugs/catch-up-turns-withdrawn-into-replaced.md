# After `catch-up`, a withdrawn version counted as replaced

**Fixed.**

**Found by** a review of the operator's commands.

**How it showed.** A restored folder withdrew a model and gave its name to other weights. The joined catalogue said that this had happened in version 4, while the swarm had listed the withdrawn model until version 5. Nodes would have gone on fetching it.

**Cause.** The two sides of a fork count their versions apart, and `name_reused_in` was carried over as it was.

**Fix.** A join raises the folder's value above the version of each of the swarm's copies that had not heard of the reuse. It [leaves the swarm's own value alone](catch-up-turns-replaced-into-withdrawn.md).

**Cost.** If the folder itself replaced the name's new weights before the join, that earlier version may now count as withdrawn.

**Test.** `TestAJoinKeepsAVersionWithdrawnThatTheOtherSideListedLonger`.
