# On exFAT, `rotate-key --stolen` wrote the new key where every user could read it

**Fixed.**

**Found by** an outside test of lost data.

**How it showed.** The answer to a theft was void at once.

**Cause.** Only `init` asked whether a drive keeps permissions.

**Fix.** No key or named invite is made there, and the error says to move the folder. `host`, bans and revocations go on, since refusing those would protect nothing.

**Cost.** The folder must be moved before a rotation or an invite.

**Test.** `TestADriveWithoutPermissionsGetsNoSecret`, and the script `swarm-runs-from-a-drive-that-anyone-can-read`.
