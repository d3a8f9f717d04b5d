# A `/retry` that was stopped while reasoning erased the earlier reply

**Fixed.**

**Found by** an outside test of [the fix for replies that end while reasoning](message-is-left-out-after-reasoning.md).

**How it showed.** The model never saw its whole reply again, but an empty one. If its template refuses an empty reply, as Ministral's does, every later message failed.

**Cause.** That fix let reasoning alone count as a reply, even in an earlier one's place.

**Fix.** Reasoning alone no longer replaces a reply. If a template refuses a conversation that has empty replies, it is given an ellipsis for each. That also serves the chat page and the APIs.

**Test.** `TestARetryThatIsStoppedWhileReasoningKeepsTheEarlierReply`, `TestAnEmptyReplyDoesNotEndAConversationWhoseTemplateRefusesOne`
