# Two cut replies handed a trimmed conversation to another version

**Fixed.**

**Found by** running `TestNoConversationThatHasAReplyOfItsOwnChangesVersionInACrowd` with 8,000 seeds, of which three showed it.

**How it showed.** A client had cut two replies to just what another version had once given, whole, after the same messages. That version went on, although the conversation had a third reply that only its own version knew.

**Cause.** The version that knew the most replies went on. If any version knew a reply whole, another's opening of it counted for nothing.

**Fix.** The turn is refused if another version knows a reply that the leading one does not, and has begun each of the leading one's alike. All 8,000 seeds now pass. A conversation with [no reply of its own](cut-reply-passes-for-another-versions.md) cannot be told from the other version's.

**Cost.** A trimmed conversation that was moved to another version on purpose is refused too, if the first version has begun each of the later replies alike.

**Test.** `TestTwoRepliesThatAreCutToAnotherVersionsDoNotOutvoteAWholeOne`
