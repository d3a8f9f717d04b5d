# A lying tracker that no donor followed filled every disk with needless copies, and so stopped repair for good

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** With nobody trusted, it called random copies repairs for 20 s. After one donor of seven had died, 13 slices stayed at two copies.

**Cause.** Donors [took repairs from any tracker](first-tracker-blocks-repair.md), however many copies the slice had, and where nobody is trusted nothing evicts them.

**Fix.** There a donor first asks the tracker that it follows who has the slice, and declines if three of those show that they keep it. That also stops the needless repairs of a second tracker that has only lost sight of some donors. [A liar has other ways to waste room](lying-tracker-wastes-room.md).

**Cost.** A donor takes at most 16 repairs a second for which the followed tracker names three holders. Each begins up to 6 s later if the followed tracker is silent, or names false holders.

**Test.** `TestADonorTakesNoNeedlessRepairFromATrackerThatItDoesNotFollow`. `TestADonorTakesARepairThatItsLeaderFalselyCallsNeedless` guards the other side.
