# A catalogue that could not be read at a start was taken to be absent

**Fixed.**

**Found by** reading the code.

**How it showed.** If neither copy could be read, the node started without one, and would have accepted an older catalogue.

**Cause.** Errors from reading were ignored.

**Fix.** The start fails, and says which files to delete if the error lasts. One unreadable copy is still made good from the other. A manifest that cannot be read is left in place, and is fetched or read again.

**Test.** `TestACatalogueThatCannotBeReadIsNotTakenForNone`.
