# An answer kept its `<answer>` tags if it began with a space

**Fixed.**

**Found by** an outside test of replies, with a scripted model.

**How it showed.** `</think><answer> Four</answer>`, with the real tokens, gave the tags as content. If the prompt itself ended with `<answer>`, the content was `Four</answer>`.

**Cause.** A space after the opening tag was taken for a sentence about that tag. The rule was older than [the one for tokens](../markup-is-tokens.md). And the parser did not note that a prompt had opened the answer.

**Fix.** The real token is markup whenever it follows the reasoning, and a prompt can open the answer.

**Cost.** None. Where the vocabulary has no such token, the space still keeps both tags in the content: nothing else tells `<answer> Four</answer>` from `<answer> is a tag, and so is </answer>`, and keeping them loses nothing.

**Test.** `TestTheTokensAroundAnAnswerAreMarkupWhateverItBeginsWith`, and the script `answer-tags-reach-the-content`.
