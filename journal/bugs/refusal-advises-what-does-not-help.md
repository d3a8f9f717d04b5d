# A refusal's first advice, to start a new conversation, did not help a client that rewrites its questions

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** On a private machine that had restarted since a replacement, each new conversation of such a client was refused at its second turn, with the same advice.

**Cause.** The advice was written for made-up examples.

**Fix.** The refusal first gives the two names that always work. It then says when a new conversation works too.

**Test.** `TestTheAdviceAfterAPrivateRestartFitsAClientThatRewritesItsQuestions`
