# For some seconds after the host returned, a replaced version answered as if it were current

**Fixed.**

**Found by** an outside record of clients' requests.

**How it showed.** Eight machines that had chatted during an outage gave new conversations the old version, for up to 2.5 s after the tracker listened again.

**Cause.** For a minute after a wait had failed, `Freshen` did not look for a tracker at all. And a session or a probe that had gone unanswered was repeated only after its back-off.

**Fix.** Within that minute a new conversation repeats the unanswered datagram, and waits 0.3 s for any answer. If one comes, it waits for the catalogue as usual.

**What failed.** Hurrying the dial, and then repeating its probe too. All eight still failed: their sessions had not ended, but were silent, so nothing was being dialled.

**Cost.** 0.3 s before each new conversation while no tracker answers. A tracker that is further than 0.3 s, or that is reached only over TCP, is still noticed a moment late.

**Test.** `TestAChatSoonAfterAFailedWaitNoticesATrackerThatIsBack`, `TestARepeatedProbeFindsATrackerThatHasJustComeBack`, `TestARepeatedRequestFindsATrackerThatHasJustComeBack`.
