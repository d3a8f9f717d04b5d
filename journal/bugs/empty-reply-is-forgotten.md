# A conversation changed version if its only unchanged reply was empty

**Fixed.**

**Found by** a review of the promises. The reference had been changed to say so.

**How it showed.** The model's reply had only reasoning, or nothing, and the client kept it as an empty message. If the client then rewrote the later replies, or trimmed the history to that exchange, the conversation counted as new.

**Cause.** [The fix for empty replies that outvoted a whole one](empty-replies-change-the-version.md) looked up an empty reply only at the end of a conversation, and only with all the messages before it.

**Fix.** Every empty reply is looked up again, but the further clues count only if no other has a match, so they outvote nothing. With all the messages before it, an empty reply shows the version wherever it stands. With only the message before it, one that the model had finished has the turn refused, as a few bytes of any finished reply do. A new conversation whose first turn has failed looks the same, so neither version would be right for both.

**Cost.** Such a new conversation is refused, if a replaced version once finished an empty reply to the same message. Replies that an earlier build gave lack the fingerprint for that.

A conversation is also refused if it has an empty reply, if a replaced version once finished any reply to the very messages before that, and if none of its other replies is recognised, as when they came from another model. That is the same request as one whose client stopped the old version's reply on its way and rewrote the rest, so to answer it would weaken the promise again. It was already so where the empty reply came last. One recognised reply ends the doubt.

**Test.** `TestAnEarlierEmptyReplyIsRecognisedIfNoOtherReplyIs`, `TestAReplyThatEndedEmptyIsNotForgottenInATrimmedHistory`
