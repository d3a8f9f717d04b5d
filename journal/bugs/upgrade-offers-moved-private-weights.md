# After an upgrade, an unfinished move's private weights were offered

**Fixed.**

**Found by** an outside test of what a volunteer keeps.

**How it showed.** On 82c33128 a private chat was followed by a move that stopped. The new program's `serve` ended privacy, and another member got all 34 private slices.

**Cause.** [The earlier fix](moved-private-weights-are-offered.md) goes by a mark in the list of imports, which 82c33128 did not write.

**Fix.** A list also counts as unfinished if it lacks the start of its file, and that file begins with zeros or cannot be read. A move writes the start last. So no format changes, and an ordinary import's drive is never asked.

**Cost.** Privacy does not end while an imported file with another header is away.

**Test.** `TestAnEarlierVersionsUnfinishedMoveIsKnownByItsFile`
