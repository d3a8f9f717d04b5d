# Two wrong answers at once turned a node back to the mirror that sent them

**Fixed.**

**Found by** a review of the fixes.

**How it showed.** In a test, a node whose mirror had sent two wrong answers together asked that mirror again, and not the signed address.

**Cause.** Each wrong answer switched to the other source, whichever had sent it.

**Fix.** A wrong answer turns the node away from the source that answered last.

**Test.** `TestWrongAnswersThatComeTogetherTurnFromASourceOnce`.
