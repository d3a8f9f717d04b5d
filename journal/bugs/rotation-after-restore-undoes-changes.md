# `rotate-key` on a restored server undid newer changes, once one out-of-date donor had connected

**Fixed.**

**Found by** a second outside test of the fixes to the operator's commands.

**How it showed.** The volunteers who came back later dropped a model and admitted a revoked invite, and nothing was reported.

**Cause.** The fix for [the retired key](retired-key-stops-the-operator.md) took a ready tracker as proof that the folder was up to date.

**Fix.** A plain rotation no longer overrules anything, in any folder. So a restored snapshot of a whole disk, which looks like no restore at all, is safe too.

**Test.** `TestARestoredFoldersRotationOverrulesNothing`.
