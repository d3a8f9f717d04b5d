# After the upgrade, a packaged service's page was refused every model but the last one used

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** The cache was full, and the service's own user had never chatted.

**Cause.** The upgrade counted every cached model as the owner's.

**Fix.** It counts only those that are there in full. Any other becomes the owner's at the owner's next use of it.

**Test.** `TestAnUpgradeLeavesAPartlyCachedModelToGuests`.
