# A backup from before a theft keeps only one side of a split swarm

**Open.**

**Found by** a test that was written beside a related fix.

**How it shows.** After the backup a theft is declared, and the swarm then splits. In the restored folder, `catch-up --keep swarm` keeps the side with the higher version, and undoes the other's bans and replacements. It prints them, also with `--dry-run`, so that the operator can make them again.

**Cause.** `join` can merge the swarm's sides only together with the folder's own, which may be a thief's.

**What was tried.** Refusing to choose [left no way to catch up](split-after-a-theft-refuses-every-catch-up.md). Merging the two sides needs the catalogue at which they parted, which the folder may lack.

**Test.** `TestABackupFromBeforeATheftCatchesUpWithASplitSwarm`.
