# A killed move could not go on, on a machine that had once been private

**Fixed.**

**Found by** an outside test of the latest fixes.

**How it showed.** The same command asked for `--private`, although the private chat had been removed before the move began.

**Cause.** [An earlier fix](resumed-move-offers-private-weights.md) distrusted every unfinished file on such a machine.

**Fix.** A move notes which period of privacy had last ended. Its file is distrusted only if another has ended since, or it has been renamed.

**Test.** `TestAnEarlierPrivacyDoesNotStopALaterMoveFromGoingOn`, and the script `killed-move-is-refused-after-old-privacy`.
