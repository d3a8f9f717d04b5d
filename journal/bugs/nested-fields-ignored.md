# The descriptions of a schema and of a namespace never reached the model

**Fixed.**

**Found by** an outside test of the chat APIs.

**How it showed.** Requests that differed only in those, or in Ollama's `system` with `raw`, gave the same logits.

**Cause.** Only the top level of a request was read strictly.

**Fix.** Both descriptions go in the prompt, and `system` with `raw` is refused.

**Test.** `TestFieldsAreHonouredAtEveryDepth`.
