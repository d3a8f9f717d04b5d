# On exFAT, any user of a successor's machine could take the swarm over

**Fixed.**

**Found by** an outside test of lost data.

**How it showed.** Another user copied the key, and used it.

**Cause.** Only `init` asked whether a drive keeps permissions.

**Fix.** No key is made on such a drive. Keeping it among the user's settings was rejected, since it must be backed up.

**Cost.** The successor needs a data folder elsewhere.

**Test.** `TestADriveWithoutPermissionsGetsNoSecret`, and the script `successors-key-is-readable-on-exfat`.
