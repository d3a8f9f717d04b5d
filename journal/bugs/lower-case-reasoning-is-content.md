# Reasoning that was not expected can be confused with an answer that begins by naming its tags

**Open.** It breaks B16, by which reasoning is separated from the content.

**Found by** an outside test of [the fix for answers that name both tags](answer-that-names-both-tags-loses-its-start.md).

**How it showed.** Under Llama's template, or after closed reasoning, `<think> the user wants one word. </think> yes` is all content, tags included. So is such reasoning if a limit on tokens cuts it within its first line. An answer that begins with `<think>` and names `</think>` on a later line has its start passed on as reasoning.

**Cause.** The two have the same form, and only their meaning tells them apart. The parser goes by small letters and line breaks.

**Fix.** Taking [every](answer-that-begins-with-think-is-empty.md) such tag for reasoning was tried, and so was taking [any that a space follows](reasoning-that-begins-with-a-space-is-content.md) for a mention. Each was wrong more often. In doubt the present rule takes the text for reasoning, so that no call which was only drafted is made.

**Meanwhile.** Ask for the names of tags between backticks. Text that was taken for reasoning is in the answer's reasoning.

**Test.** `TestUnexpectedReasoningIsAlwaysToldFromAnAnswerAboutItsTags`, which is expected to fail.
