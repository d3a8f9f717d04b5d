# `responses` ran two messages of the assistant together

**Fixed.**

**Found by** a reading of the code.

**How it showed.** The messages "1" and "2" reached the model as "12".

**Cause.** All of a turn's items are joined into one message, with nothing between them.

**Fix.** Two messages that touch get a blank line between them.

**Test.** `TestFieldsAreHonouredAtEveryDepth`
