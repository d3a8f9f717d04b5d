# A stray quotation mark made a broken call come as content

**Fixed.**

**Found by** an outside test of [the fix for quoted calls](call-in-other-quotation-marks-is-made.md), which had caused it.

**How it showed.** After a lone mark in an earlier paragraph, a call that could not be read no longer failed the reply. At a limit on tokens, a whole call before a half one was not made.

**Cause.** The first mark in the unreadable call's own JSON passed for the lone one's partner.

**Fix.** The marks within such a call close only one that opens on its line. Half a call at a limit closes none.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
