# A new conversation whose first reply was empty got the replaced version

**Fixed.**

**Found by** an outside test of [the fix for short stops](short-stop-and-trim-changes-version.md).

**How it showed.** The client had stopped its reply before the first token, and kept it as an empty message. The replaced version had once been stopped after the same question, in another conversation.

**Cause.** That fix let an empty text count as the opening of any reply to the same question. But no version need have given it.

**Fix.** A reply with neither content nor reasoning counts as an opening only together with all the messages before it, as it did before that fix.

**Cost.** If a client keeps nothing of a reply that had content, and drops every other reply too, its conversation counts as new. It then has no word of the old version.

**Test.** `TestAReplyThatNeverBeganIsNotTakenForOneOfAnotherConversation`
