# An overloaded tracker did not replace a dead donor's copies for three minutes

**Fixed.**

**Found by** a load test of [one tracker](../tracker-tail-latency.md).

**How it showed.** While the tracker dropped any requests at all, it held no donor's silence against it.

**Cause.** It could not tell a dead donor from one whose reports it had dropped.

**Fix.** It now measures how long live donors go unheard. One that has been silent for twice the longest such gap of the last minute or two, and 15 s more, stops counting. Under a mild overload that is about 30 s. Under a very heavy one it is still the end of the lease.

**Cost.** A live donor that is unlucky for that long has its slices copied needlessly. One donor that returns from a long silence, as a laptop does, brings the old wait back for up to two minutes.

**Test.** `TestAnOverloadedTrackerTellsDeadDonorsFromUnheardOnes`.
