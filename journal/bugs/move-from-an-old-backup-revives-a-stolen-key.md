# A move from an old backup revived a stolen key

**Fixed.**

**Found by** an outside test of rivals, rotations and thefts.

**How it showed.** After such a move and `catch-up`, the thief revoked the public invite on top of the move. That stopped the operator's commands, and `--keep mine` took the revocation.

**Cause.** A theft overruled only the epochs before its own, and the move's was not one of those.

**Fix.** A catalogue that has joined the move [overrules a key that it lists as stolen](../a-stolen-key-is-judged-by-name.md), whenever the theft was declared.

**Cost.** A node of 82c33128 that has taken the thief's catalogue [still goes by epochs](joined-move-does-not-quite-end-a-stolen-key.md), and needs another `rotate-key --stolen`.

**Test.** `TestCatchingUpAfterAMoveEndsAStolenKey`, and the script `move-from-an-old-backup-revives-a-stolen-key`.
