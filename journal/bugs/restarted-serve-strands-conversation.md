# A conversation in the terminal never recovered from a restart of `serve`

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** Every later message, and `/retry`, said that the connection was lost, although a new `serve` was running.

**Cause.** `run` looked for the running process only once.

**Fix.** It looks before each turn. A new process must pass the same checks as the first.

**Test.** `TestAConversationOutlastsARestartOfServe`
