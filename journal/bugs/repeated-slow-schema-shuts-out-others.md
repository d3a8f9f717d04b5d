# A client that kept sending one slow schema made everybody else's schemas fail

**Fixed.**

**Found by** a reading of the code, and then by a test.

**How it showed.** Beside a long request, one slow schema was sent 16 times. `{"type": "object"}` then got "llama.cpp is still busy".

**Cause.** Each attempt left a step running, which [only the end of the process stops](cancelled-schemas-shut-out-others.md). All grammars shared one limit of 16 such steps.

**Fix.** A grammar that has four abandoned steps running is refused itself. That is checked when its chat gets a context, so a burst of requests cannot queue past it.
We did not drain the process in order to replace it, because plain chats would then wait for the longest reply.

**Cost.** Several different slow schemas can still reach 16 steps on a model that is never idle. Other schemas then get that error until the process is replaced.

**Test.** `TestOneSlowSchemaThatIsSentAgainAndAgainShutsNobodyOut`.
