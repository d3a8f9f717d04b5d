# Kimi-VL's reasoning came as content

**Fixed.**

**Found by** a reading of the code, and shown by a test. No real model was run.

**How it showed.** A reply that began with `◁think▷` was all content, tags and reasoning included.

**Cause.** Its template has the signature of Kimi K2, whose dialect knew only `<think>`.

**Fix.** That dialect reads those tags as reasoning too.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
