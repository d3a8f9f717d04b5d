# Reasoning came as content, and a drafted call was made, if the request had turned reasoning off

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The model opened `<think>` all the same. The client got the tags and the reasoning as content, and was given a call that the model had only drafted there.

**Cause.** The prompt had closed the reasoning, so the reply began in the content, where `<think>` opened nothing.

**Fix.** `<think>` opens reasoning wherever no content has come before it. After closed reasoning it [may be only mentioned](answer-that-begins-with-think-is-empty.md), since an answer about that tag may begin with it.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
