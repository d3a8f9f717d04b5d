# A stop string matched the blank line after the reasoning, and emptied the reply

**Fixed.**

**Found by** an outside test of [the fix for stops in white space](stop-of-white-space-ignored.md).

**How it showed.** With a stop of a line break and `def `, a reply that began with `def` after its reasoning was empty, with status 200.

**Cause.** That fix let a stop string begin in any white space before the content.

**Fix.** It cannot begin in the family's usual gap after reasoning, in a word's one space, or before JSON under a schema.

**Test.** `TestAStopStringDoesNotBeginInTheGapAfterReasoning`
