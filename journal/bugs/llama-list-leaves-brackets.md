# Llama's JSON list of calls left its brackets in the content

**Fixed.**

**Found by** an outside test of the fixes to tool calls.

**How it showed.** The calls came with the content `[` and `]`. If the list was indented, all of it came as text, and no tool ran.

**Cause.** The parser looked for each call on its own, and only for one that begins with `{"name":`.

**Fix.** A reply that is nothing but a list of calls is read as one.

**Cost.** If tools are offered, a reply of Llama's that begins with `[` is held until it ends, as one that begins with `{` already was.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
