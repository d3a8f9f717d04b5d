# Limits that were relaxed for one `run LINK` stayed relaxed

**Fixed.**

**Found by** an outside test of [the fix that saves its limits](run-link-forgets-limits.md), which had caused it.

**How it showed.** After one chat with `--private=false` and a higher cap, the machine was no longer private, and had that cap.

**Cause.** Every typed limit was saved, except a cap of 0.

**Fix.** Only a limit that is stricter than the saved one is saved. Quiet hours are saved only if there were none.

**Cost.** None.

**Test.** `TestRunWithALinkSavesTheLimitsThatItIsGiven`, and the script `run-link-lifts-saved-limits`.
