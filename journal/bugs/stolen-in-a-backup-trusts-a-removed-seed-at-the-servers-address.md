# `rotate-key --stolen` in a backup trusted a removed seed that had the server's address

**Fixed.**

**Found by** an outside test of [the first fix](stolen-in-a-backup-lists-a-removed-seed.md).

**How it showed.** A spare that was started without `--advertise` was listed again. So was the server's leaked key, in the place of its new one.

**Cause.** Every seed at the server's address was spared.

**Fix.** Only the seed whose key is on this machine is spared, and a new key here takes the removed first seed's place.

**Cost.** None beyond the first fix's.

**Test.** `TestTheAnswerToATheftInABackupSparesOnlyTheSeedWhoseKeyIsHere`, and the script of this name.
