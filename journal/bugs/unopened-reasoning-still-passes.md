# Reasoning that was never opened still came as content if it ended with a bracket or a formula

**Fixed.**

**Found by** an outside test of [the fix for unopened reasoning](unopened-reasoning-passes-as-content.md).

**How it showed.** So it did after bold text, a quotation, a block of code, or a space before the line break.

**Cause.** That fix asked for a word or the end of a sentence before the tag.

**Fix.** The tag also ends reasoning if a line break or a word follows it directly, unless a space or a colon comes before it.

**Test.** `TestReasoningThatWasNeverOpenedDoesNotPassForContent`
