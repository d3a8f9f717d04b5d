# After the upgrade, a packaged service's page was refused every model but the last one used

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** The cache was full, and the service's own user had never chatted.

**Cause.** The upgrade counted every cached model as the owner's.

**Fix.** In a folder of the user `kestrel` or `kestrel-service`, it counts only those that are there in full. Any other becomes the owner's at the owner's next use of it. At first it did so in every folder, which [cost people their turns](guest-evicts-the-owners-turn-after-upgrade.md).

**Test.** `TestAnUpgradeLeavesAPartlyCachedModelToGuests`.
