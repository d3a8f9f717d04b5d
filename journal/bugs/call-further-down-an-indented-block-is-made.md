# A call that was shown in an indented block was made unless it came first in that block

**Fixed.**

**Found by** an outside test of [the fix for miscounted fences](bent-fence-runs-a-shown-call.md).

**How it showed.** A comment or another call came before it in the block.

**Cause.** That fix looked for the blank line only right before the call.

**Fix.** It looks back over all the indented lines.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
