# A conversation through Ollama's `generate` silently lost its history

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** A client that hands back each answer's `context` had its second question answered alone, with status 200.

**Cause.** Kestrel refuses a `context`, but returned none, so the client had none to send.

**Fix.** The last line of such an answer has a dummy `context`. A request that has it is refused, and the error names the field.

**Cost.** Such a client must use `/api/chat`.

**Test.** `TestAConversationByOllamasContextIsRefusedAndNotForgotten`
