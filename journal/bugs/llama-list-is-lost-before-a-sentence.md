# Llama's list of calls came as text if a sentence followed it, or a limit cut it short

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** No tool ran. With a comma after the last call, the calls were made but the brackets stayed in the content.

**Cause.** A list was read only if it was the whole reply, and was strict JSON.

**Fix.** A list is read if it ends the reply or has its lines to itself. It may have a last comma, and a limit on tokens drops only the call that it has cut.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
