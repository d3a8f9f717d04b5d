# A conversation was refused for good after a reply that was stopped before its first token

**Fixed.**

**Found by** an outside test of [the fix for short stops](short-stop-and-trim-changes-version.md).

**How it showed.** The client kept the empty reply to "Go on.", which a replaced version had once answered in another conversation. Each later turn got a 400, although the earlier replies were known whole.

**Cause.** The empty text [counted as the opening](empty-reply-gives-the-replaced-version.md) of that other reply.

**Fix.** It no longer does.

**Test.** `TestAReplyThatNeverBeganIsNotTakenForOneOfAnotherConversation`
