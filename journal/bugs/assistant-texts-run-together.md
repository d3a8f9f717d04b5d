# Two texts of the assistant's ran together if thinking or a call stood between them

**Fixed.**

**Found by** an outside test of [the fix for streamed blocks](streamed-blocks-change-a-reply.md).

**How it showed.** "Run ls" and "rm is next" reached the model as "Run lsrm is next".

**Cause.** That fix counted on a paragraph break in the second text, which a trimmed text or another server's does not have.

**Fix.** Texts are joined as they are only if the second has that break. So that Kestrel's own always do, content that is held back for a stop string is sent before any later reasoning.

**Test.** `TestAReplyThatWasStreamedInPartsComesBackAsItWas`, `TestContentThatWasHeldForAStopComesBeforeLaterReasoning`
