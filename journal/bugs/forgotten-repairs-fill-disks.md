# Where nobody is enrolled, restarts of donors and the tracker can fill small disks with fourth copies

**Not fixed.** It is one way into [the open bug of surplus copies](untrusted-surplus-blocks-repair.md), which says what is left. A fix was undone, because it lost data.

**Found by** an outside test of the swarm's core.

**How it showed.** After three such restarts, 167 of 210 slices had four copies for good. A donor then died, and nine slices stayed at two.

**Cause.** It is now the same bug as [that of restarted donors alone](restarts-fill-disks-for-good.md).

**Fix.** The tracker saved which donors had each slice first, so that it could go on undoing repairs. It no longer undoes any, since [that cannot be made safe](../whom-to-trust.md).

**Meanwhile.** Run `kestrel enrol --present`. More disk helps too, and `kestrel status` says how much.

**Test.** `TestWhereLongAbsencesHaveFilledTheDisksVouchingEndsTheWait`.
