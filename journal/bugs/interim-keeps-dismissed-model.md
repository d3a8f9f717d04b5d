# While the seed was stopped, `catch-up --keep mine` signed the model that it had just dismissed

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** Newcomers got the dismissed model's replies until the seed was back.

**Cause.** The [interim catalogue](invite-announces-unserved-model.md) took the folder's version for one that was waiting for the seed, and kept the swarm's.

**Fix.** It keeps only a version that this folder has itself listed and then replaced.

**Test.** `TestADismissedModelIsNotKeptWhileTheSeedIsDown`.
