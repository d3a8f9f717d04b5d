# A donor that had run for a week deleted at once any slice that turned up with no manifest

**Fixed.**

**Found by** an outside reading of the code.

**How it showed.** In a test, the slices of a version whose manifest was lost went before their week was over. They may be last copies that have just come back with a drive.

**Cause.** Their week was counted from the donor's start.

**Fix.** It is counted from when the donor first finds such a slice.

**Cost.** The donor remembers a time for each.

**Test.** The week [has since been removed](../age-deletes-nothing.md): `TestAgeDeletesNoRetiredVersion`, `TestASweepKeepsOrphans`.
