# `catch-up` kept a release that only the restored server's own tracker had confirmed

**Fixed.**

**Found by** a review of changed tests, which saw that this case had been dropped.

**How it showed.** The swarm gave up a staged version by staging another. A restored server heard from nobody, confirmed its own catalogue, and released the first version. That was suspended once the swarm was heard, but `catch-up` kept it released.

**Cause.** A release that a tracker had confirmed stood against what a stale folder had staged, and [nothing shows which side is the stale one](../which-side-of-a-fork-is-stale.md). An earlier rule passed this case by guessing, and was removed.

**Fix.** `catch-up` signs nothing until it is given `--keep-release NAME` or `--undo-release NAME`. It prints one command for all such models, since a command for each led round in a circle. A dry run asks the same question. A release that no tracker has confirmed, or whose version the other side has cancelled, is still taken back without one.

**Cost.** The operator needs one more command, also where the release was right. The version stays suspended until then.

**Test.** `TestARestoredFolderTakesBackAReleaseThatOnlyItsOwnTrackerHasConfirmed` and `TestAConfirmedReleaseStandsAgainstWhatAStaleFolderHasStaged`.
