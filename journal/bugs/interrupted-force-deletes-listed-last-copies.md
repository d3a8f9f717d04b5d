# Ctrl-C during `config disk --force` deleted a listed model's last copies before its spare ones

**Fixed.**

**Found by** an outside test of [the fix for a forced cap](force-deletes-last-before-spare.md).

**How it showed.** The command was interrupted while the donor looked for spare copies of a withdrawn model.

**Cause.** The donor went on deleting, but its question to the tracker had been cancelled, so it knew of no other copy of anything.

**Fix.** An interruption during that search ends the forced deletion, and the lower cap then applies as without `--force`. A later one no longer cancels the question.

**Test.** `TestAnInterruptedForceDeletesNoLastCopyThatItCouldSpare`.
