# A first tracker that was cut off from the holders, or gave no orders, stopped all repair

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** With a healthy second tracker, a donor with room had 4 of 26 slices after 100 s. Killing the first tracker mended it in seconds.

**Cause.** Donors took orders only from the first tracker that was ready, and the others planned only for their own followers.

**Fix.** A tracker that has seen a repair go unordered for 20 s, beside an idle donor with room, orders it itself. Donors take repairs from any tracker, and everything else from their leader alone.

**Cost.** Such a repair begins 20 s late. Any listed tracker can now have donors fetch slices, where only the leader could.

**Test.** `TestATrackerThatIsNotFollowedOrdersRepairsThatAreNeglected` and `TestADonorTakesOnlyRepairsFromATrackerThatItDoesNotFollow`.
