# The client got a call of a tool that it had not offered

**Fixed.**

**Found by** an outside test of the chat APIs.

**How it showed.** JSON in a Llama reply became a call of `Bob`, and gpt-oss's call of `fs:read` arrived as one of `fs`.

**Cause.** The parser took any run of letters for a tool's name, and skipped what followed it.

**Fix.** A name must be one of those offered, the longest first. Otherwise the text is content where calls have no tags, and fails the reply where they have.

**Cost.** A model that makes up a tool's name gets no answer from the client, since the reply fails.

**Test.** `TestNothingThatAModelWroteIsLostOrChanged`, `TestACallThatCannotBeReadFailsTheReply`.
