# Two empty replies handed a conversation to another version

**Fixed.**

**Found by** an outside test of [the fix for short stops](short-stop-and-trim-changes-version.md).

**How it showed.** A conversation had one whole reply. "Go on." then failed twice before the first token, and the client kept an empty reply each time. The new version had once been stopped after those words in another conversation, and now went on with this one.

**Cause.** Each empty reply counted as one that the new version knew, and two outvoted one. That version's reply needed only to [have an opening](empty-reply-gives-the-replaced-version.md), or to have been stopped while reasoning.

**Fix.** An empty reply is looked up only if no other kind follows it, and only together with all the messages before it, and has no vote of its own. [A later fix](empty-reply-is-forgotten.md) looks up the others as a last resort.

**Cost.** If a reply was stopped while reasoning, and the client drops that reasoning and every other reply, its conversation counts as new. It then has no word of the old version.

**Test.** `TestEmptyRepliesDoNotOutvoteAWholeOne`, `TestAnEmptyReplyIsRecognisedByItsWholeHistory`, `TestAnEmptyReplyAtTheStartOfATrimmedHistoryDecidesNothing`
