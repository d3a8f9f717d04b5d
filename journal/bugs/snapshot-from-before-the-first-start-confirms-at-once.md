# A snapshot from before the first start confirmed a replaced version at once

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** The server was rolled back to an image from just after `publish`, and a newcomer got the old version as confirmed.

**Cause.** A tracker with no saved catalogue, beside a folder that was no copy, was taken for a new swarm's.

**Fix.** Nothing is inferred: only `--new-swarm`, or a `share` that has just made the swarm, skips the wait. The first try believed the signs for ten minutes after the folder's last change, which only narrowed the bug.

**Cost.** After a swarm's first `host`, replies are unconfirmed for up to two minutes too.

**Test.** `TestARestartedServerDoesNotTakeItsOwnWord`, and the script `snapshot-from-before-the-first-start-confirms-at-once`.
