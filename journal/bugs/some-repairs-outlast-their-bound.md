# A repair can outlast its bound beside an idle donor and busy holders, or a tracker that lies

**Open.** It loses nothing unless more copies go meanwhile.

**Found by** a review of the promises, which had made exceptions of these cases.

**How it showed.** They were known from the rules, and the first is seen in a test.

- A donor takes an order and does nothing while every holder's uplink is full. That adds B / (s × U) once more, up to four minutes, to the 40 s that the bound allows.
- The tracker that donors follow orders nothing, and also delays their lookups or names holders that do not answer. Where a donor checks another tracker's repair, that can add 6 s to each.

**Cause.** Each wait cures another bug. A tracker cannot tell an idle donor from one that is queueing at a busy holder, and [ordering again made repairs slower](slow-holders-get-double-orders.md). A donor that took another tracker's orders unchecked [could have its disk filled](second-tracker-fills-disks-and-stops-repair.md).

**Tried.** We capped the wait for an idle donor at 40 s. This page's test then passed, and `TestARepairThatWaitsForFullUplinksIsNotOrderedTwice` failed. The two give the tracker the very same reports, so no rule of a tracker's can pass both.
A new report would not do either, although none was built. A donor can lie about its progress. If the holders told who is queueing, it could queue, and throw away what it gets. An honest donor gives up by itself when nothing arrives.

**What has gone.** Four more cases are fixed.

- [A repair bounced between two busy holders](repair-bounces-between-busy-holders.md).
- Behind a leader that ordered nothing, another tracker waited 20 s, where the bound allows 15 s for a lost one. It now waits 15 s, and a small repair on the real programs ended 22.5 to 24.5 s after the death, against 29.5. A new model keeps the 20 s, since with 15 s the second tracker doubled a slow leader's orders.
- If the only room was on a new donor, the second tracker waited 20 s to give the trial, and 20 s more to order the repair. One wait now serves for both.
- If few donors had room that held no retired model, repairs queued for those without end: after 20 s, 181 of 200 were undone. After 10 s of queueing a repair may now take retired room, unless its holders' uplinks are full. That costs the retired model some copies, each on an anchor's proof.

**Meanwhile.** Keep the seed running, and ban a donor that never finishes its orders.

**Test.** `TestAnIdleDonorDelaysARepairByItsStatedTimeEvenIfTheHoldersAreBusy` is expected to fail.
`TestALeaderThatOrdersNothingDelaysARepairNoMoreThanOneThatIsLost`, `TestANeglectedRepairDoesNotWaitAgainAfterANewDonorsTrial` and `TestRepairsQueueForEmptyRoomOnlyBrieflyUnlessTheHoldersAreTheLimit` hold.
