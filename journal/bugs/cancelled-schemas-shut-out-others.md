# Four abandoned requests with a slow schema made everybody else's schemas fail

**Fixed.**

**Found by** an outside test of clients and templates.

**How it showed.** `{"type": "object"}` got "llama.cpp is still busy with the schemas of earlier requests".

**Cause.** Only the end of the process stops a step of a grammar. The process waited for 15 idle seconds, and refused grammars meanwhile.

**Fix.** Such a request now waits. Once all of the process's commands wait in that way, it exits, and the parent gives them to a new one, as after any crash before a first token.
Our first fix waited without a limit, and overlapping plain chats then starved it. So after 2 s it goes on in the old process. To make later chats wait too would let one long reply hold up everybody.

**Cost.** The request waits up to 2 s, and perhaps for the model to load. It is still refused if 16 abandoned steps run beside other chats. Conversations that were only in memory are computed again.

**Test.** `TestAbandonedSchemasShutNobodyOut` and `TestAGrammarWaitsOnlyBrieflyForAProcessThatStaysBusy`.
