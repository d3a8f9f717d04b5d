# `leave` went after 90 s while a slow heir was fetching its slices from the other holders

**Fixed.**

**Found by** an outside test of [the fix for slow heirs](leave-forsakes-heir-on-slow-link.md).

**How it showed.** `leave` exited 0 after 101 s, with 28 of 29 slices on two disks.

**Cause.** A leaver judged progress only by the bytes that it sent itself.

**Fix.** While a counted donor has room or an order for one of the leaver's short slices, the tracker sends the leaver empty orders every 10 s, and the leaver takes those for progress. The leaver is released once its slices have gained no copy for ten minutes.

**Cost.** An heir whose disk has hung keeps `leave` waiting for ten minutes. Both the tracker and the leaver need the fix.

**Test.** `TestALeavingDonorIsToldForTenMinutesThatAnHeirIsAtWork` and `TestALeavingDonorHearsThatItsHeirIsAtWork`.
