# After a restore, `catch-up` undid a `publish` that had been waiting for the seed

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** The backup had the new version, and the swarm had a later ban. `catch-up` took the swarm's older version of the model.

**Cause.** The [interim catalogue](invite-announces-unserved-model.md) named the one with the new version among its ancestors, so it seemed to have put the old one back on purpose.

**Fix.** It names the versions that it holds back, and `catch-up` keeps the folder's if it is one of those.

**Test.** `TestARestoredFolderKeepsAPublishThatWasHeldBack`.
