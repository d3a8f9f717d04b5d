# A client that sent reasoning back within the content was moved to other weights

**Fixed.**

**Found by** an outside reading of the fixes to conversations.

**How it showed.** No reply that began with its reasoning between `<think>` tags was recognised.

**Cause.** The fingerprint covered the whole content.

**Fix.** Such reasoning is left out of every fingerprint.

**Test.** `TestTheVersionThatKnowsMostOfAConversationGoesOn`
