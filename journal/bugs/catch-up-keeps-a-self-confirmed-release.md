# `catch-up` keeps a release that only the restored server's own tracker has confirmed

**Open.**

**Found by** a review of changed tests, which saw that this case had been dropped.

**How it shows.** The swarm gives up a staged version by staging another. A restored server hears from nobody, confirms its own catalogue, and releases the first version. That is suspended once the swarm is heard, but `catch-up` keeps it released, and says so.

**Cause.** A release that a tracker has confirmed stands against what a stale folder has staged, and [nothing shows which side is the stale one](../which-side-of-a-fork-is-stale.md).

**What was tried.** An earlier rule passed this case by guessing the stale side, and was removed. Nothing has been tried since. The best design is for `catch-up` to refuse such a join until the operator says whether the release stands.

**Test.** `TestARestoredFolderTakesBackAReleaseThatOnlyItsOwnTrackerHasConfirmed`.
