# Revoking a name that had been used again shut nobody out

**Fixed.**

**Found by** an outside test of rivals, rotations and thefts.

**How it showed.** After `rotate-key --stolen-folder`, an invite was made again under its name. In a folder from before the theft, `invite --revoke NAME` succeeded, and the new invite went on working.

**Cause.** The name still led to the old ticket, which was revoked already.

**Fix.** After a theft, revoking such a name fails while any valid invite has no name in the folder. The error says how to revoke by text or by key. We did not have `catch-up` delete the old tickets, since a kill just before that step would leave the bug.

**Cost.** In that state, repeating a revocation by name fails too, though it says that the invite is revoked. `enrol --remove NAME` still acts on the old key.

**Test.** `TestRevokingANameThatMayHaveBeenUsedAgainFails`, and the script `revoking-a-renewed-name-revokes-nothing`.
