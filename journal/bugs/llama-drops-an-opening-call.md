# Llama was not shown a call that opened a trimmed history

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The prompt had the tool's result, and not its call.

**Cause.** With tools, Llama's templates take the first message for the user's, and show only its text.

**Fix.** An empty message from the user is put before one that is not the user's.

**Test.** `TestLlamaIsShownACallThatOpensATrimmedHistory`
