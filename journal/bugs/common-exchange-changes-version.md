# A trimmed conversation moved to other weights if it began or ended with a common exchange

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** A client dropped its first exchange. Its last was a word of thanks, which the new version had had in another conversation, and the new version answered.

**Cause.** The first clue that any version had left decided, and a tie went to the newer.

**Fix.** The version that knows the most of a conversation's replies goes on. A fingerprint that covers the history counts for all the replies before it. Among equals, the most telling clues decide.

**Test.** `TestTheVersionThatKnowsMostOfAConversationGoesOn`
