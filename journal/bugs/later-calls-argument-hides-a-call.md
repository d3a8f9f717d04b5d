# A real call came as content if a later call's argument had a fence

**Fixed.**

**Found by** an outside test of [the fix for miscounted fences](bent-fence-runs-a-shown-call.md).

**How it showed.** A reply had a block of code, a call, a sentence and a second call. Only the second was made if its argument had half a block, or a line of tildes.

**Cause.** That fix counted the fences in all the rest of the reply, and of either kind.

**Fix.** Later calls are left out of the count, and a fence after the call must be of a kind that also comes before it.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
