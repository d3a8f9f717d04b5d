# A tool's `strict` was accepted and ignored

**Fixed.**

**Found by** an outside test of the chat APIs.

**How it showed.** A call that the model chose to make had text where its strict schema demanded an integer.

**Cause.** Only the top level of a request was checked for unknown fields, and nothing read `strict`.

**Fix.** Requests are checked at every depth. A strict tool's calls are validated, and a reply with one that does not match fails.

**Cost.** Such a call fails with a 503, where a grammar would have corrected it. A nested field that Kestrel does not know now gets a 400.

**Test.** `TestAReplyThatIsNotWhatWasDemandedFails`, `TestFieldsAreHonouredAtEveryDepth`, `TestFieldsAreRefusedAtEveryDepth`.
