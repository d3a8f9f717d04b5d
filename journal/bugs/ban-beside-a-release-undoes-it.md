# A `ban` that ran beside a `release` took the release back

**Fixed.**

**Found by** a second outside test of the operator's commands.

**How it showed.** With the seed stopped and one tracker silent, both succeeded, and a newcomer got the earlier version.

**Cause.** `ban` compared the new catalogue with a tracker's answer from before the release, which had left no record of going out.

**Fix.** `release` records that under the lock with which it signs, and [every command heeds the record](stale-tracker-has-a-replacement-undone.md).

**Cost.** None.

**Test.** `TestAStaleTrackerHasNoCommandTakeAReplacementBack`, and the script `ban-beside-a-release-undoes-it`.
