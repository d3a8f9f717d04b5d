# `catch-up` withdrew a version that one side had staged again and the other had released

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** Both sides wanted the version, and it ended as retired.

**Cause.** [The record of its cancellation](catch-up-releases-a-cancelled-version.md) outlived its second staging.

**Fix.** A join ignores the cancellation of a version that was staged at the fork, and is staged on that side again. Deleting the record at the staging was rejected, since a version that was really withdrawn must stay so until its release.

**Cost.** None.

**Test.** `TestAJoinReleasesAVersionThatWasCancelledAndStagedAgain`, and the script `catch-up-drops-a-version-that-was-staged-again`.
