# While the first tracker was cut off from the seed, a new model got no copy

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** A second tracker reached everybody, but after 102 s none of the model's 30 slices was on a donor.

**Cause.** [A tracker that is not followed](first-tracker-blocks-repair.md) stepped in only for slices that had lost a copy, or that a volunteer held.

**Fix.** It also orders the new slices that have the fewest copies, once 20 s have passed in which none of them was being fetched or gained a copy. It stops when it sees another tracker's order for one. A model that only a web server has is still left to the leader, since nothing shows that the server is up.

**Cost.** Donors take only repairs from such a tracker, so these copies get a repair's share of the seed's uplink.

**Test.** `TestATrackerThatIsNotFollowedPlacesANewModelThatIsNeglected`. `TestATrackerThatIsNotFollowedLeavesANewModelToASlowLeader` guards the other side.
