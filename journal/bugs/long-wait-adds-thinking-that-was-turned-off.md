# After a long wait, a reply began with a block of reasoning although that was off

**Fixed.**

**Found by** an outside test of [an earlier fix](wait-breaks-anthropics-structured-stream.md), before any release had it.

**How it showed.** With any tool, `content[0].text` worked on a warm machine and not on a cold one.

**Cause.** A sign of life opened reasoning whenever the request had tools, to avoid an empty text before a call.

**Fix.** Tools count only with a schema, where an empty text makes the packages throw.

**Cost.** After such a wait, a call may follow an empty block of text.

**Test.** `TestAWaitAddsNoReasoningToAModelThatHasNone`.
