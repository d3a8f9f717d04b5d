# `TestProbesCrossEveryPath` failed on a starved machine

**Fixed.**

**Found by** a run of the whole suite beside much other work.

**How it showed.** On a fifteenth of a core, the test waited in vain for the uplink's rate to change.

**Cause.** The test took a change of rate as its only sign that probes were answered. The governor rightly keeps its rate while the node cannot use half of it.

**Fix.** The test now counts the replies at both ends. It still demands a change of rate, unless the node has used less than half of its rate for 15 s.

**Test.** `TestProbesCrossEveryPath`.
