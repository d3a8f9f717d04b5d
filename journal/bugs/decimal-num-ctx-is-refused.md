# Ollama's `num_ctx` was refused if it had a decimal point

**Fixed.**

**Found by** an outside test of the fix that made `num_ctx` a limit, which had caused it.

**How it showed.** `"num_ctx": 4096.0` got a 400 that named a type of Go.

**Cause.** It was read as an integer, where Ollama takes any number.

**Fix.** It is read as a number.

**Test.** `TestNumCtxLimitsTheConversation`.
