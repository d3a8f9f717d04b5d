# A reply could match two alternatives of `oneOf`

**Fixed.**

**Found by** reading the code, and shown by an outside test of the chat APIs.

**How it showed.** With overlapping ranges, 12 of 20 replies broke the schema.

**Cause.** A grammar cannot say that only one alternative matches.

**Fix.** The finished reply is validated, and fails if it matches more than one.

**Test.** `TestAReplyThatIsNotWhatWasDemandedFails`.
