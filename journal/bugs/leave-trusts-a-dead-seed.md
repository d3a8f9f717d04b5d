# `leave` took away the only imported copy, because the tracker still named a dead seed

**Fixed.**

**Found by** an outside test of the fixes to donors' deletions.

**How it showed.** `leave` said "Thank you" just after the seed had died, and also after its file had been deleted.

**Cause.** [The check that imports have been handed on](leave-hands-on-no-imported-copy.md) took any holder that a tracker named.

**Fix.** A seed must prove a slice of that version, and a donor must itself say that it keeps the slice. One that is leaving says no such thing.

**Cost.** `leave` may wait 20 s for each of those answers.

**Test.** `TestAnImportIsHandedOnOnlyToASourceThatAnswers`, and the script of this name.
