# A message was left out of the conversation if its reply ended while the model was reasoning

**Fixed.**

**Found by** reading the code.

**How it showed.** The reply was stopped, or ran out of tokens, before its first word. The chat page still showed the message, but the model never saw it again. The terminal did the same after Ctrl-C.

**Cause.** A reply with no content counted as no reply.

**Fix.** A turn is kept once the model has begun to reason. The page says so under a message that it still leaves out, because its reply failed or never began.

**Test.** `TestAMessageGoesOnIfItsReplyEndedWhileReasoning`, `TestAMessageIsKeptIfItsReplyIsStoppedWhileReasoning`.
