# `rotate-key` on a restored server undid newer changes, once one out-of-date donor had connected

**Fixed.**

**Found by** a second outside test of the fixes to the operator's commands.

**How it showed.** The volunteers who came back later dropped a model and admitted a revoked invite, and nothing was reported.

**Cause.** The fix for [the retired key](retired-key-stops-the-operator.md) took a ready tracker as proof that the folder was up to date.

**Fix.** A folder that knows that it has been restored never makes that claim, until it has declared a theft. A restored snapshot of a whole disk is not noticed.

**Cost.** A folder that was copied, or upgraded from 0c4d4d6, counts as restored too. A key that it retires can still cause a conflict, which `catch-up --keep mine` dismisses.

**Test.** `TestARestoredFoldersRotationOverrulesNothing`.
