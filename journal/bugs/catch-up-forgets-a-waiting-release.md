# After a restore, `catch-up` silently drops a release that was waiting for the seed

**Open.** No fix has been tried.

**Found by** an outside storm with restores, which lost two releases in this way.

**How it showed.** The operator backed up while a version was staged, released it while the seed was down, and restored the backup. A tracker had a signed catalogue that named the version as held back.
`catch-up` succeeded and did not mention the model, and the swarm went on listing the old version.

**Cause.** `releaseHeldBack` looks only at the versions that the folder has released. Otherwise the interim catalogue is adopted as it is, and the next change erases its list.

**What to try.** Also release a held-back version that either side has staged. Name any other as one to publish again.

**Test.** The script of this name, which is expected to fail.
