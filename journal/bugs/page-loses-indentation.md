# The chat page stripped the indentation of a message's first line

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** Pasted code reached the model changed.

**Cause.** The page trimmed both ends of a message.

**Fix.** It removes only blank lines at the start, as the terminal does.

**Test.** `TestThePageKeepsTheIndentationOfAMessage`
