# A call that was only shown was made, in inline code after Chinese, in a list's code, or in a quoted sentence

**Fixed.**

**Found by** an outside test of [the fix for calls in lists](call-in-a-list-item-comes-as-content.md), which had brought back the first two cases.

**How it showed.** A reply that showed a call in one of those ways, and asked whether to make it, gave the client the call.

**Cause.** A backtick after any letter passed for an apostrophe, but Chinese puts no space before one. Code in a list needed eight spaces. Quotation marks counted only if they touched the call.

**Fix.** Only a Latin letter makes an apostrophe. Code needs four spaces beyond the item's text. A call is quoted if its line begins with `>` and [the reply goes on](call-after-a-quoted-line-comes-as-content.md), or if that line has a quotation open around it. Single marks count only if they touch the call, since they may be apostrophes.

**Cost.** A call that is meant is not made if its line has a stray quotation mark on each side.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
