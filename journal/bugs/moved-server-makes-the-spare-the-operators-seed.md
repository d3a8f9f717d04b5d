# After a move, a spare seed that was cut off confirmed a replaced version

**Fixed.**

**Found by** an outside test of the fixes to confirmation.

**How it showed.** The second site answered with the replaced version as confirmed. With a new seed key, the moved server itself confirmed nothing for minutes.

**Cause.** A seed on the first tracker's host is taken for the operator's, and `trackers --add` put a tracker that had moved last.

**Fix.** It keeps its place, in a join too.

**Cost.** None. A list that an earlier build has reordered stays so, until the second tracker is removed and added again.

**Test.** `TestATrackerThatMovesKeepsItsPlace`, `TestATrackerThatHasMovedKeepsItsPlaceInAJoin`, and the script `moved-server-makes-the-spare-the-operators-seed`.
