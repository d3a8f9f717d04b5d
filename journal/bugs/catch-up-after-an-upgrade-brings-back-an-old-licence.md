# `catch-up` after an upgrade brought back a licence that had been corrected

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** The restored folder had only published the file again.

**Cause.** That [marked the inherited licence as the operator's](restore-pins-an-old-licence-on-new-versions.md). 82c33128 marks nothing, so the join took the mark for a change.

**Fix.** A mark on the very text that was there at the fork shows only that the operator had set it, so both sides' texts count as marked.

**Cost.** None.

**Test.** `TestMarkingALicenceThatAnEarlierBuildSetIsNoChange`, and the script `catch-up-after-an-upgrade-brings-back-an-old-licence`.
