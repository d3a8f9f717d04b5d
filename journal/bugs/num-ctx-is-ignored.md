# Ollama's `num_ctx` was silently ignored

**Fixed.**

**Found by** a reading of the code, and shown by a test.

**How it showed.** A conversation that was longer than `num_ctx` was answered, and a reply ran past it.

**Cause.** The field was dropped with those that only tune Ollama's engine.

**Fix.** It limits the prompt and the reply together. A conversation that does not fit gets a 400 that names `num_ctx`, and a reply that reaches the limit ends with `length`. It cannot raise `--context`, which a conversation that is too long for that is told.

**Cost.** A client that sends a small `num_ctx`, and counts on Ollama to cut its conversation short, is now refused sooner.

**Test.** `TestNumCtxLimitsTheConversation`, `TestARequestCanLowerTheContext`
