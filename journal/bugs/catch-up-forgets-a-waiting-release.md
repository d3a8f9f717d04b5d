# After a restore, `catch-up` silently dropped a release that was waiting for the seed

**Fixed.**

**Found by** an outside storm with restores, which lost two releases in this way.

**How it showed.** The operator backed up while a version was staged, released it while the seed was down, and restored the backup. A tracker had a signed catalogue that named the version as held back.
`catch-up` succeeded and did not mention the model, and the swarm went on listing the old version.

**Cause.** `releaseHeldBack` looked only at the versions that the folder had released. Otherwise the interim catalogue was adopted as it was, and the next change erased its list.

**Fix.** A version that the interim catalogue holds back, and does not call retired, is the operator's latest. `catch-up` releases it if the folder has it staged, with its records, beside the version that the swarm serves. It then goes on waiting for the seed.
For any other such version, `catch-up` prints the command that publishes it again. To list one without its records would replace a working version with one that nobody can supply.

An outside test then found that this could undo a later change. A stale donor brought the interim catalogue, and a second `catch-up` took the release for the folder's own, although the swarm had since gone back. A join now counts such a release as made before the fork (`TestAWaitingReleaseThatWasLaterTakenBackDoesNotOutlastTheNextCatchUp`).

**Cost.** An interim catalogue has a new field, `held_back_names`. If an earlier build signed it, the advice has the version but not the model's name.

**Test.** `TestCatchingUpKeepsAReleaseThatWasWaitingForTheSeed`, `TestCatchingUpNamesAWaitingVersionThatItCannotRelease`, `TestAWaitingReleaseUndoesNoChangeOfTheRestoredFolder`, and the script of this name.
