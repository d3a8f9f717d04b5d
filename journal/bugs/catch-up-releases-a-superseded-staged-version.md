# `catch-up` released a staged version that the swarm had replaced with another

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** After the backup, a corrected file was staged in place of a bad one. The restored folder ran `release` before `host`. After `catch-up`, chats got the bad version.

**Cause.** Staging one version over another leaves no record, as `withdraw --staged` does. So the join saw only the restored folder's release.

**Fix.** A version that was staged at the fork, and that the other side no longer has, counts as cancelled, unless [that side is the stale one](../which-side-of-a-fork-is-stale.md). The server also suspends it until `catch-up`.

A first attempt was given up because a test required the release to stand, and the catalogues were the same in both cases. But that test's set-up was this very bug. What it meant to protect is a release that the swarm already uses, and a catalogue now shows that.
Recording a cancellation when a version is staged over was rejected, since it would miss what 82c33128 has signed.

**Cost.** If a stale folder stages over a version that the server has released without a tracker's confirmation, `catch-up` takes that release back. It prints the change, and publishing the file again undoes it.

**Test.** `TestARestoredFolderSuspendsAndTakesBackAReleaseThatTheSwarmHadGivenUp`, `TestAConfirmedReleaseStandsAgainstWhatAStaleFolderHasStaged`, and the script `catch-up-releases-a-superseded-staged-version`.
