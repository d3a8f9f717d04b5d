# `leave` took away the only imported copy of a model that its web server had taken down

**Fixed.**

**Found by** an outside test of the fixes to donors' deletions.

**How it showed.** `leave` said "Thank you", and a newcomer's pull then failed.

**Cause.** [The check that imports have been handed on](leave-hands-on-no-imported-copy.md) took a web address for a source, without asking it.

**Fix.** The server must prove a slice of that version.

**Cost.** Up to three slices are downloaded.

**Test.** `TestAnImportIsHandedOnOnlyToASourceThatAnswers`, and the script of this name.
