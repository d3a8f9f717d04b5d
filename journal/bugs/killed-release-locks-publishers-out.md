# After one killed command, `host` refused every publisher as if it had been restored

**Fixed.**

**Found by** an outside test of upgrades.

**How it showed.** "It has been restored or copied", with a green `/healthz`.

**Cause.** The note that tells a folder from its copy was written after the catalogue, and was not synced, so a power cut could empty it too.

**Fix.** A note of the coming catalogue is written first, tied to a file that a copy would change. Both notes are synced.

**Cost.** Four more syncs for each change.

**Test.** `TestAKilledCommandDoesNotMakeTheFolderLookRestored`, and the script `killed-release-locks-publishers-out`.
