# `TestProbesCrossEveryPath` failed on a starved machine

**Fixed.**

**Found by** a run of the whole suite beside much other work.

**How it showed.** On a fifteenth of a core, the test waited in vain for the uplink's rate to change.

**Cause.** The test took a change of rate as its only sign that probes were answered. The governor rightly keeps its rate while the node cannot use half of it.

**Fix.** The test now demands that the governors at both ends have counted the bytes that were sent, and have worked out both of their rates from replies to probes. That does not depend on the machine's speed, so nothing is excused.

**Test.** `TestProbesCrossEveryPath`.
