# A new conversation with a made-up example was answered by a replaced version

**Fixed.**

**Found by** an outside test of the fixes to the clients.

**How it showed.** The old version had once been asked the example's question, and the example's reply was a tool call or a short label.

**Cause.** The fix for stopped replies took an opening of a few bytes, or of none, for proof of a conversation.

**Fix.** Openings under 16 bytes are kept only of a reply that was cut off, and cover the system messages. A message with calls, or a request's last, has no opening.

**Test.** `TestAConversationIsRecognisedAfterAStopAnEditOrARestart`
