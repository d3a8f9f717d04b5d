# A conversation that began on a full disk, or whose record once could not be read, went on with other weights

**Fixed.**

**Found by** a recorded storm on the fixed code.

**How it showed.** After a restart, its next turn came from the new version.

**Cause.** A failed save was tried again only by a later reply of the same version, and a failed read was kept as an empty record.

**Fix.** Saving is retried every two seconds and at exit. A failed read is tried again, and meanwhile a conversation that could change versions gets an error.

**Test.** `TestFingerprintsAreNeitherLostNorForgottenWhileTheirFolderFails`
