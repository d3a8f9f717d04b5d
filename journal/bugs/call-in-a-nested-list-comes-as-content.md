# A real call came as content in a paragraph of a list within a list

**Fixed.**

**Found by** a reading of [the fix for calls in lists](call-in-a-list-item-comes-as-content.md), and shown by a test.

**How it showed.** If the reply went on after such a call, the client got the call's markup and no call.

**Cause.** The parser measured the indentation from the nearest line that had under four spaces, which was the outer item.

**Fix.** It follows the items that are open, and measures from the innermost one's text, as Markdown does.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
