# `serve` never used the weights on a drive that was mounted late

**Fixed.**

**Found by** an outside test of disks and folders.

**How it showed.** With all 138 slices on the mounted drive and the swarm away, every chat failed until `serve` was stopped.

**Cause.** A chatter listed its folder only at its start.

**Fix.** It lists the folder again every 30 s, and before a chat or a command if another folder has taken the name. It takes in slices and lists of imports, so an export spares a moved file too. It takes nothing from a donor's folder, nor from one with private slices while it is public itself.

**Test.** `TestACacheTakesInADriveThatComesLate`, and the script `serve-ignores-a-returned-drive`.
