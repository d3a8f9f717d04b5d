# A quoted plural on each side of a meant call failed the reply

**Fixed.**

**Found by** an outside test of the last fixes.

**How it showed.** "I'll list the 'docs' folder.", a call, and "Then the 'tests' folder." got 503. No release had this.

**Cause.** A mark after a plural may be a possessive, so [an earlier fix](three-more-quotations-make-the-call.md) let it close nothing. The one after "tests" was then offered to the opening of "docs", across the call.

**Fix.** Such a mark is passed over only before the call. After it, it closes its own opening. The tester's remedy, to stop looking at the innermost opening, would have left that one open to take the real quotation's closing mark, and so made a quoted call.

**Cost.** None.

**Test.** `TestADoubtfulOpeningCountsOnlyIfAPlainClosingFollows`.
