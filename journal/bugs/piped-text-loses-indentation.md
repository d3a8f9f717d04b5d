# The first line of piped or pasted text lost its indentation

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** Two different pieces of Python gave the same hash of logits.

**Cause.** All white space around a message was trimmed.

**Fix.** Only blank lines before it, and white space after it, are.

**Test.** `TestAMessageKeepsItsIndentation`
