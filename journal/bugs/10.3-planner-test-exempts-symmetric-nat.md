# The planner's test exempted swarms with symmetric NAT

**Fixed.**

**Found by** an outside review of the tests.

**How it showed.** It passed while [one drawn swarm in twenty stayed short](9.1-repair-sticks-behind-symmetric-nat.md).

**Cause.** The limit was known, and was written into the test.

**Fix.** Every swarm must reach the floor.

**Test.** `TestFloorIsReachedWheneverALegalEvictionExists`.
