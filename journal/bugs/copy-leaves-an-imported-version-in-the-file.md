# `import --copy` left a replaced version in the file, if that had been imported under another header

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** A file with the published weights and another header was imported in place, and the operator replaced the model. `import --copy` succeeded, and the file was deleted. The first version no longer worked offline, which broke C17.

**Cause.** A retired version was copied only if the file had its header.

**Fix.** It is also copied if the store reads some of its slices from that file.

**Cost.** The copy needs room for that version too, and otherwise fails and says to keep the file. A copy still covers only the model that is named, or only the version if one is named.

**Test.** `TestCopyingTakesAReplacedVersionThatWasImportedUnderAnotherHeader`
