# A real call came as content in an indented paragraph of a list, or between stray backticks

**Fixed.**

**Found by** outside tests of [the fixes for shown calls](bent-fence-runs-a-shown-call.md).

**How it showed.** Of the calls in a numbered list, only the last was made. So a call was missed between two backticks that stood for apostrophes.

**Cause.** Those fixes took any indented lines after a blank one for code, and any backtick before a letter for the start of inline code.

**Fix.** Under a list's item, code must be indented beyond the item's text. A backtick within a word opens nothing.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
