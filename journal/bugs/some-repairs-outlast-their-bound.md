# A repair can outlast its bound beside an idle donor and busy holders, or a tracker that orders nothing

**Open.** It loses nothing unless more copies go meanwhile.

**Found by** a review of the promises, which had made exceptions of these cases.

**How it showed.** They were known from the rules, and the first is seen in a test.

- A donor takes an order and does nothing while every holder's uplink is full. That adds B / (s × U) once more, up to four minutes, to the 40 s that the bound allows.
- The tracker that donors follow is up, but orders nothing. Another tracker steps in after 20 s, or after 40 s if the only room is on a new donor. Where nobody is trusted, each such repair can take 6 s more.
- Few donors have room that holds no retired model. Repairs queue for those, whose downlinks may be the limit.

**Cause.** Each wait cures another bug. A tracker cannot tell an idle donor from one that is queueing at a busy holder, and [ordering again made repairs slower](slow-holders-get-double-orders.md). A second tracker that ordered at once would double the first one's orders.
A retired model gets no new copies, so it makes way only for a copy that has nowhere else to go.

**Tried.** We capped the wait for an idle donor at 40 s. This page's test then passed, and `TestARepairThatWaitsForFullUplinksIsNotOrderedTwice` failed. The two give the tracker the very same reports, so no rule of a tracker's can pass both.
A new report would not do either, although none was built. A donor can lie about its progress. If the holders told who is queueing, it could queue, and throw away what it gets. An honest donor gives up by itself when nothing arrives.
The other two waits were not changed. A fourth cause, in which [a repair bounced between two busy holders](repair-bounces-between-busy-holders.md), is fixed.

**Meanwhile.** Keep the seed running, and ban a donor that never finishes its orders.

**Test.** `TestAnIdleDonorDelaysARepairByItsStatedTimeEvenIfTheHoldersAreBusy`, which is expected to fail.
