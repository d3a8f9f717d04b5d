# The agent loop of Anthropic's package failed at its first request

**Fixed.**

**Found by** an outside test of the fixes to tool calls.

**How it showed.** It sends the field `thread`, which got a 400.

**Cause.** The refusal lacked the code by which the package knows to go on without a thread.

**Fix.** The refusal has that code.

**Test.** `TestRealClients`.
