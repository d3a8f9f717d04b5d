# A client that rewrites its earlier questions was moved to other weights

**Fixed.**

**Found by** an outside test of the fixes to the clients.

**How it showed.** A front end that adds documents only to its newest question had its second turn answered by a new version.

**Cause.** Every fingerprint covered the message before the reply.

**Fix.** A reply of 64 bytes or more also leaves a fingerprint of itself alone, as the weakest clue.

**Test.** `TestAConversationIsRecognisedAfterAStopAnEditOrARestart`
