# `catch-up` releases a staged version that the swarm had replaced with another

**Open.**

**Found by** an outside test of the fixes to the operator's commands.

**How it shows.** After the backup, a corrected file is staged in place of a bad one. The restored folder runs `release` before `host`. After `catch-up`, chats get the bad version, and the corrected one is staged. `release` then mends it.

**Cause.** Staging one version over another leaves no record, as `withdraw --staged` does. So the join sees only the restored folder's release.

**What was tried.** The join took a version for cancelled if it was staged at the fork, and the swarm no longer had it. That failed `TestJoiningBranchesThatHaveStagedModels`, which requires a release to stand when the other side has staged the next version. The catalogues are the same in both cases, so only the operator can say which is meant. A fix would have `catch-up` ask.

**Test.** The script `catch-up-releases-a-superseded-staged-version`.
