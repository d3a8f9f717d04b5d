# Reasoning that was not expected can be confused with an answer that begins by naming its tags

It broke B16, by which reasoning is separated from the content.

**Found by** an outside test of [the fix for answers that name both tags](answer-that-names-both-tags-loses-its-start.md).

**How it showed.** Under Llama's template, or after closed reasoning, `<think> the user wants one word. </think> yes` is all content, tags included. So is such reasoning if a limit on tokens cuts it within its first line. An answer that begins with `<think>` and names `</think>` on a later line has its start passed on as reasoning.

**Cause.** The two have the same text, and the parser went by small letters and line breaks. Taking [every](answer-that-begins-with-think-is-empty.md) such tag for reasoning was tried, and so was taking [any that a space follows](reasoning-that-begins-with-a-space-is-content.md) for a mention. Each was wrong more often.

**Fix.** [Only a tag's token is markup](../markup-is-tokens.md), and a model with no reasoning in its template or vocabulary has none looked for.

**Test.** `TestUnexpectedReasoningIsAlwaysToldFromAnAnswerAboutItsTags`, `TestOnlyTheTokenOfATagIsMarkup`
