# A reply that was only a tool call was not recognised once its question was rewritten

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The tool's result was answered by a new version.

**Cause.** Only a reply's text counted towards the 64 bytes that make it telling by itself.

**Fix.** The names and arguments of its calls count too.

**Test.** `TestTheVersionThatKnowsMostOfAConversationGoesOn`
