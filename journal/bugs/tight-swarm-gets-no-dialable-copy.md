# On nearly full disks, where nobody was enrolled, no slice got a copy on the one donor that could be dialled

**Fixed.**

**Found by** an outside test of the fixes to copies.

**How it showed.** Three donors behind NAT had the model, and an empty one with a public address got only its trial.

**Cause.** [The fix for nearly full disks](nearly-full-disks-never-repair.md) stopped every copy beyond the third.

**Fix.** A slice that has no copy on a donor that can be dialled still gets one, in the first half of such a donor's disk.

**Test.** `TestOnNearlyFullDisksSlicesStillGetADialableCopy`.
