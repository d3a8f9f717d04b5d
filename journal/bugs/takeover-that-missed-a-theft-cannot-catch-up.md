# A successor who had missed a `rotate-key --stolen` could not catch up

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** The only way on listed a withdrawn model again.

**Cause.** `--keep swarm` took the other side's whole charter, which only the first root key can sign.

**Fix.** It keeps the successor's appointment, trackers and seeds while that side still names the successor.

**Cost.** None.

**Test.** `TestASuccessorThatMissedATheftKeepsTheSwarmsSideAndItsServer`, and the script `takeover-that-missed-a-theft-cannot-catch-up`.
