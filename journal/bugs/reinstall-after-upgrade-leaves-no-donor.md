# After an upgrade, a failed `service install` put back a service that could not start

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** An earlier version's service ran as root on a user's data folder. The new one, which ran as that user, exited at once. The service that was put back ran as that user too, so it failed at every boot and the swarm lost the donor's copies.

**Cause.** With no record that root could trust, the earlier service was described anew, and so was [confined like a new one](roots-service-reads-every-file.md).

**Fix.** The command reads the earlier unit before it removes it, and puts back that very text.

**Test.** `TestAFailedInstallPutsBackTheVeryUnitThatRan`.
