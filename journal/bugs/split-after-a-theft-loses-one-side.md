# A backup from before a theft chose one side of a split swarm by itself

**Fixed.**

**Found by** a test that was written beside a related fix.

**How it showed.** After the backup a theft was declared, and the swarm then split. In the restored folder, `catch-up --keep swarm` kept the side with the higher version, and undid the other's bans and replacements.

**Cause.** Refusing to choose had [left no way to catch up](split-after-a-theft-refuses-every-catch-up.md), so the command guessed.

**Fix.** `--keep swarm` refuses to guess. It says that a folder which has signed one side can join the two, and otherwise prints `--keep STAMP` for each side. With `--dry-run`, that shows what the other side would lose. A side that lacks a theft cannot be named. A tracker of the backup that the other side has removed stays removed, which an outside test found missing at first.

The sides are not merged in such a folder, because that needs the catalogue at which they parted. Without it, a ban that only one side has may have been made there, or lifted on the other.

**Cost.** With no newer folder, the operator still has to make one side's changes again.

**Test.** `TestABackupFromBeforeATheftCatchesUpWithASplitSwarm` and `TestASideThatLacksATheftCannotBeNamed`.
