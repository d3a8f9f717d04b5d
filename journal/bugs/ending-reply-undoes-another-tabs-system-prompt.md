# The end of a reply undid another tab's system prompt

**Fixed.**

**Found by** an outside test of the chat page.

**How it showed.** One tab awaited a reply while it showed a new chat. A system prompt that a second tab gave to that conversation was gone when the reply ended.

**Cause.** A tab followed others' changes only in the conversation that it showed, and then saved its stale copy of the other.

**Fix.** It follows them in every copy that it may yet save.

**Test.** `TestTheEndOfAReplyKeepsAnotherTabsSettings`.
