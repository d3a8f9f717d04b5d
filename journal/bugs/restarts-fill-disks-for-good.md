# Where nobody is enrolled, restarts can fill small disks with fourth copies, and the next death is not repaired

**Not fixed.** It is one way into [the open bug of surplus copies](untrusted-surplus-blocks-repair.md), which says what is left. A fix was undone, because it lost data.

**Found by** an outside test of the fixes to copies and repair.

**How it showed.** After eight restarts the disks were 99.6% full. A donor died, and 17 slices stayed at two copies beside 101 with four.

**Cause.** A repair becomes surplus when the donor that it replaced comes back, and [nothing is evicted on strangers' word](untrusted-surplus-blocks-repair.md).

**Fix.** Such repairs were undone for a while, on the word of the donors that had the slice first. That let [a stranger have the only real copy deleted](returning-stranger-undoes-a-third-copy.md), and [any other rule would too](../whom-to-trust.md).
Waiting some minutes for a donor that has just gone would make fewer such copies. But a restart looks like a death, so that would break the bound on repair after every death, to keep it after some.

Calling off the unfinished repairs, and waiting for a returned donor's check, [only put the end off](../room-without-trust.md#what-did-not). Room for four copies avoids it, so `status` and `publish` now ask for that.

**Meanwhile.** Run `kestrel enrol --present`. More disk helps too, and `kestrel status` says how much.

**Test.** `TestWhereLongAbsencesHaveFilledTheDisksVouchingEndsTheWait`.
