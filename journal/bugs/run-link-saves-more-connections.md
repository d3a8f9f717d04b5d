# `run LINK --max-connections 500` saved that higher limit

**Fixed.**

**Found by** an outside test of [the fix for relaxed limits](run-link-lifts-saved-limits.md).

**How it showed.** Later commands allowed 500 connections instead of 100.

**Cause.** An unset limit counted as none, but this one has a default.

**Fix.** It is compared with that default.

**Cost.** None.

**Test.** `TestRunWithALinkSavesTheLimitsThatItIsGiven`, and the script `run-link-saves-more-connections`.
