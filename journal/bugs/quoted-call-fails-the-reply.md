# A tool call that was quoted on several lines failed the reply

**Fixed.**

**Found by** outside tests of the clients, and by giving the parser variations of their replies.

**How it showed.** A call that had `> ` before each of its several lines failed the reply, as a call that cannot be read. So did a quoted call of a tool that was not offered.

**Cause.** The parser took a call for quoted only if it could be read. The `> ` of its further lines makes it unreadable.

**Fix.** The rules for [quotation marks](call-in-other-quotation-marks-is-made.md) and for lines that begin with `>` now hold for a call that cannot be read. Such a call is also quoted if its own line and the next both begin with `>`.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
