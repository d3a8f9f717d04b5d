# `catch-up` released a staged version that the swarm had replaced with another

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** After the backup, a corrected file was staged in place of a bad one. The restored folder ran `release` before `host`. After `catch-up`, chats got the bad version.

**Cause.** Staging one version over another leaves no record, as `withdraw --staged` does. So the join saw only the restored folder's release.

**Fix.** The join looks for a version that was staged at the fork, that this folder has released, and that the other side no longer has. It takes the release back if the folder is a copy, and no tracker has confirmed it since. Otherwise [the operator must choose](catch-up-keeps-a-self-confirmed-release.md). Trackers suspend the version until then.

A first attempt was given up because a test required the release to stand. But that test's set-up was this very bug.
The second took the release back whenever it could not show the other side to be stale, and so undid a release that chats had got as confirmed. Asking whether a tracker had confirmed the folder before the release was not enough either, since one may confirm it afterwards. So a tracker now records the last version that it has confirmed.

**Cost.** `catch-up` has to ask after a rollback to a snapshot, or if the restored server has confirmed it before hearing of the other side. [Nothing tells those from a stale spare](../which-side-of-a-fork-is-stale.md).

**Test.** `TestARestoredFolderSuspendsAndTakesBackAReleaseThatTheSwarmHadGivenUp`, `TestAConfirmedReleaseStandsAgainstWhatAStaleFolderHasStaged`, and the scripts `catch-up-releases-a-superseded-staged-version` and `catch-up-undoes-a-confirmed-release`.
