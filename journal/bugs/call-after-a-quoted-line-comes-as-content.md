# A real call came as content if the reply's last line was a quotation

**Fixed.**

**Found by** an outside test of [the fix for quoted calls](call-in-code-after-chinese-is-made.md), which had caused it.

**How it showed.** GLM writes a call straight after its content. After a line that began with `>`, the client got the call's markup and no call.

**Cause.** Any call on such a line passed for quoted.

**Fix.** A call that follows words on such a line is quoted only if the reply goes on after it.

**Cost.** A call that is only quoted there, and ends the reply, is made. The two are the same text.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
