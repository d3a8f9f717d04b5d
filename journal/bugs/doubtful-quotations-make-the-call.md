# A call was made from a quotation whose opening was doubtful

**Fixed.**

**Found by** an outside check of the last fixes.

**How it showed.** A call was made after `'10 steps: run` when the limit cut the reply, and between two runs of three backticks that each looked like a mention.

**Cause.** [An earlier fix](loose-mark-fails-a-meant-call.md) ignored such openings, so that meant calls would not fail.

**Fix.** They are ignored only if the call has a line of its own, as a meant one does. Never ignoring them would fail replies that 82c33128 served.

**Cost.** A quoted call on a line of its own, after such an opening, is still made if no plain closing follows. A review found that the first form of this fix looked at only one end of the call's line.

**Test.** `TestADoubtfulOpeningCountsBeforeACutCallAmidALine`, `TestADoubtfulOpeningCountsOnlyIfAPlainClosingFollows`.
