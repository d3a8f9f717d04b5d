# Mistral's newest models were not shown their tools until a user had spoken

**Fixed.**

**Found by** an outside test of the clients, with a model that recites its reply.

**How it showed.** With only a system message, the prompt had 73 tokens with or without a tool.

**Cause.** The template writes the tools only beside a user's message. Whether a template shows tools was decided once, from two fixed conversations.

**Fix.** Each request's own tools and calls are probed. If they are missing, the user says `...`, and if that does not help they are written into the system message. [The decision](../checking-each-prompt.md) has the rule.

**Cost.** None for a request whose prompt was whole.

**Test.** `TestEveryPartOfARequestIsInItsPrompt`.
