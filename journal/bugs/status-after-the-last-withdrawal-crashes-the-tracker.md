# A tracker could crash just after the swarm's last model was withdrawn

**Fixed.**

**Found by** `TestLeaveKeepsTheLastCopiesOfAWithdrawnModelAfterATheft`, once, on a busy machine.

**How it showed.** `withdraw` asked the tracker for its status, and the tracker ended with a division by zero.

**Cause.** The status takes the models' size from the catalogue, and the missing copies from the index. For a moment the first is zero while the index still has the model, and the number of donors that are needed is divided by that size.

**Fix.** A swarm with no model lacks no disk.

**Cost.** None.

**Test.** `TestAStatusBetweenTheLastWithdrawalAndTheNextTickAsksForNoDisk`.
