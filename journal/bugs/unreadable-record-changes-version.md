# One unreadable file of fingerprints hid all the others, and conversations changed version

**Fixed.**

**Found by** an outside test of the last fixes.

**How it showed.** With a stray entry in `replies`, an old conversation's next turn came from the new version.

**Cause.** The fix for failed reads gave up at the first bad entry, and raised its error only if the new version was already on the machine.

**Fix.** Each file is read by itself, and only its own version is held back. While one cannot be read, a conversation that is not recognised gets an error.

**Test.** `TestFingerprintsAreNeitherLostNorForgottenWhileTheirFolderFails`
