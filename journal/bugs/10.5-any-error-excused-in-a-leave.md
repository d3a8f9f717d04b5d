# The storm's judge excused almost any error while a chatter was stopped or upgraded

**Fixed.**

**Found by** a review of the checks.

**How it showed.** No run is known to have hidden a bug that way.

**Cause.** The excuse listed what was forbidden, and not what was expected.

**Fix.** Only a broken connection, or an error that says that the node is shutting down, is excused.

**Test.** `TestJudge`
