# A repair can outlast its bound beside an idle or slow donor, or a tracker that lies

**Open.** It loses nothing unless more copies go meanwhile.

**Found by** a review of the promises, which had made exceptions of these cases.

**How it showed.** They were known from the rules, and the first and last are seen in tests.

- A donor takes an order and does nothing while every holder's uplink is full. That adds B / (s × U) once more, up to four minutes, to the 40 s that the bound allows.
- The tracker that donors follow orders nothing, and also delays their lookups or names holders that do not answer. Where a donor checks another tracker's repair, that can add 6 s to each.
- Only a slow donor has empty room, and the others are full of a retired model. Repairs queue for the slow one: after 20 s, 181 of 200 were undone.

**Cause.** Each wait cures another bug. A tracker cannot tell an idle donor from one that is queueing at a busy holder, and [ordering again made repairs slower](slow-holders-get-double-orders.md). A donor that took another tracker's orders unchecked [could have its disk filled](second-tracker-fills-disks-and-stops-repair.md).

**Tried.** We capped the wait for an idle donor at 40 s. This page's test then passed, and `TestARepairThatWaitsForFullUplinksIsNotOrderedTwice` failed. The two give the tracker the very same reports, so no rule of a tracker's can pass both.
A new report would not do either, although none was built. A donor can lie about its progress. If the holders told who is queueing, it could queue, and throw away what it gets. An honest donor gives up by itself when nothing arrives.

We also let a repair take retired room after 10 s in the queue (4a067b1c), and undid that. An outside test showed that any long repair then had a full donor delete 98 of a withdrawn model's 210 last donated copies, beside 497 MB of empty room. It also filled the room that a mirror was keeping for slices whose seed was away. A late repair is the lesser harm.

**What has gone.** Three more cases are fixed.

- [A repair bounced between two busy holders](repair-bounces-between-busy-holders.md).
- Behind a leader that ordered nothing, another tracker waited 20 s, where the bound allows 15 s for a lost one. It now waits 15 s, and a small repair on the real programs ended 22.5 to 24.5 s after the death, against 29.5. A new model keeps the 20 s, since with 15 s the second tracker doubled a slow leader's orders.
- If the only room was on a new donor, the second tracker waited 20 s to give the trial, and 20 s more to order the repair. One wait now serves for both.

**Meanwhile.** Keep the seed running, and ban a donor that never finishes its orders.

**Test.** `TestAnIdleDonorDelaysARepairByItsStatedTimeEvenIfTheHoldersAreBusy` is expected to fail, and so is the end of `TestRepairsQueueForEmptyRoomAndTakeNoneOfARetiredModels`.
`TestALeaderThatOrdersNothingDelaysARepairNoMoreThanOneThatIsLost` and `TestANeglectedRepairDoesNotWaitAgainAfterANewDonorsTrial` hold.
