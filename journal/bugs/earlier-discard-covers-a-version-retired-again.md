# An earlier discard kept a version that was retired again from being repaired

**Fixed.**

**Found by** an outside test of the repair of retired versions.

**How it showed.** A model was withdrawn, discarded, published again and withdrawn again. Two leaves and one dead disk then lost all 101 slices.

**Cause.** `DiscardedUpTo` names a version in the list of retired ones. That version left the list and came back at its end, so the mark covered it, and all that had been retired in between.

**Fix.** When its version is listed again, the mark moves back to the one before. A merge of two catalogues clears it.

**Cost.** After a merge, discarded versions are repaired again until the next discard.

**Test.** `TestAnEarlierDiscardDoesNotCoverAVersionThatIsRetiredAgain`.
