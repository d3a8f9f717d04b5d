# A tool call that was only quoted was made, if the quotation was in other marks or ran over several lines

**Fixed.** [Some replies](call-that-may-only-be-shown-is-made.md) do not say whether their call is meant.

**Found by** an outside test of [the fix for quoted calls](call-in-code-after-chinese-is-made.md).

**How it showed.** The client got the call from `It says 'run CALL'. I will not.`, from a quotation of two lines, and from quotations in ‘’, „“, «» and 「」.

**Cause.** The parser had one rule for backticks and one for each kind of quotation mark, and all of them looked only at the call's own line.

**Fix.** One rule replaces those. The marks of the whole reply are paired, outside its blocks of code, and a call is only shown if a pair encloses it. An apostrophe or a sign for inches opens nothing, and a mark that begins a word closes nothing. A call that ends a finished reply has no mark after it, so this rule never hides it.

Earlier rules had [hidden real calls](call-after-a-quoted-line-comes-as-content.md), so a real call was put at 5,486 places in 258 Markdown documents. The new rule hid two that the old ones made, both in a document whose quotation marks face the wrong way.

**Cost.** A call that is meant is not made if a stray opening mark comes before it and a stray closing one after it, as with `the '90s` and `the users' files`. Nor is it if a limit cuts the reply short while a mark in the call's paragraph is open.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
