# Moving the server deleted the record of who was revoked

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** After `trackers --add`, `enrol --from` gave a revoked donor a new, trusted invite.

**Cause.** Putting any new key in place freed the revoked names. That was meant for a theft, but a move uses the same step for the seed's key.

**Fix.** Names are freed only when the tracker's key is replaced, or has been banned.

**Cost.** None.

**Test.** `TestAMoveKeepsTheRecordOfWhoWasRevoked`, and the script `move-forgets-who-was-revoked`.
