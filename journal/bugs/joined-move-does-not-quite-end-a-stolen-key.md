# Catching up after a move from before a theft does not end the stolen key on nodes of 82c33128

**Open.**

**Found by** a test that was written beside a related fix.

**How it shows.** A server is moved from a backup of before a theft, and catches up. The thief signs on top of the move. The server notes no rival, though no theft has a later epoch than the thief's. By reading, a node of 82c33128 that took the thief's catalogue therefore keeps it. Another `rotate-key --stolen` after `catch-up` ends the key on every build.

**Cause.** This build overrules the thief by the key's name, and earlier builds go only by epochs.

**What was tried.** The rule was [narrowed to joins](earlier-build-keeps-a-thiefs-model-unreported.md). Without it, [the thief stops the operator's commands](move-from-an-old-backup-revives-a-stolen-key.md) on every build.

**Test.** `TestAThiefWhomEarlierBuildsStillFollowAfterAJoinedMoveIsReported`.
