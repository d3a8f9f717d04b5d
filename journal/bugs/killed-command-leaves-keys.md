# A killed command could leave the operator without an invite, and left a retired key or temporary files behind

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** After a killed `invite --revoke operator`, the catalogue listed an invite whose ticket nobody had. A killed `rotate-key` left the old signing key in the folder, and other commands left temporary files, which may hold a key.

**Cause.** The new ticket was saved only after the catalogue, and nothing finished the work of a command that had been killed.

**Fix.** The ticket is saved first, as `NAME.pem.next`, and counts as soon as the catalogue lists it. Every change deletes the temporary files, and the signing keys that the folder's history shows to have been replaced. A key that was made but never appointed stays, since it looks like one that a restored catalogue does not name yet. The hashes of a killed `publish` still stay for a day, because another `publish` may be writing them.

**Test.** `TestAKilledRenewalOfTheOperatorsInviteKeepsItsTicket`, `TestTheNextChangeRemovesWhatKilledCommandsLeft`.
