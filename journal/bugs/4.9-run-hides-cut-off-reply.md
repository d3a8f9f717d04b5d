# A reply that filled the context ended in mid-sentence with exit status 0

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** `kestrel run` printed half a sentence and nothing else.

**Cause.** The terminal threw the engine's result away.

**Fix.** A reply that ends by length before any `--max-tokens` is an error.

**Test.** `TestAReplyThatFillsTheContextIsAnError`
