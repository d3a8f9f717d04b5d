# A conversation changed version if its only unchanged reply was empty

**Fixed.**

**Found by** a review of the promises. The reference had been changed to say so.

**How it showed.** The model's reply had only reasoning, or nothing, and the client kept it as an empty message. If the client then rewrote the later replies, or trimmed the history to that exchange, the conversation counted as new.

**Cause.** [The fix for empty replies that outvoted a whole one](empty-replies-change-the-version.md) looked up an empty reply only at the end of a conversation, and only with all the messages before it.

**Fix.** Every empty reply is looked up again, but the further clues count only if no other has a match, so they outvote nothing. With all the messages before it, an empty reply shows the version wherever it stands. With only the message before it, one that the model had finished has the turn refused, as a few bytes of any finished reply do. A new conversation whose first turn has failed looks the same, so neither version would be right for both.

**Cost.** Such a new conversation is refused, if a replaced version once finished an empty reply to the same message. Replies that an earlier build gave lack the fingerprint for that.

**Test.** `TestAnEarlierEmptyReplyIsRecognisedIfNoOtherReplyIs`, `TestAReplyThatEndedEmptyIsNotForgottenInATrimmedHistory`
