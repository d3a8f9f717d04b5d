# With no tracker, an importer's `leave` failed beside a running seed

**Fixed.**

**Found by** a last outside test of the fixes.

**How it showed.** `leave` said that no other copy had been found, and did not mention the tracker. [Our check of imports](leave-hands-on-no-imported-copy.md) had caused it.

**Cause.** The check asked only seeds that a tracker had once named to this donor. One that has never downloaded anything knows of none.

**Fix.** A donor also asks the seeds whose addresses the catalogue or the invite gives. If the check fails with no tracker, the message says that there is none.

**Cost.** None.

**Test.** The script of this name. It has no Go test.
