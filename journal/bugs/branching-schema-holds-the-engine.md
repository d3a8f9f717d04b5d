# A strict tool whose references branch held the engine while its call was validated

**Fixed.**

**Found by** a reading of the code, and shown by a test.

**How it showed.** With 60 definitions that each refer twice to the next, the chat never ended.

**Cause.** The validator follows every reference afresh, and nothing limited its time.

**Fix.** Reading and validating a reply have the limits that a chat template has: 10 s and 256 MB. The chat then fails, and the next one starts a new process.

**Test.** `TestAValidationThatNeverEndsIsStopped`
