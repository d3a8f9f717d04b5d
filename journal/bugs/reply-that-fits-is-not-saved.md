# A finished reply that fitted in the browser's storage was not saved, and came back as failed

**Fixed.** [The fix for a browser that quits](quitting-the-browser-loses-the-words-shown.md) caused it, so no release has it.

**Found by** an outside test of that fix.

**How it showed.** The storage had room for one and a half replies. The page warned that the reply was unsaved, and after a reload said that the message had never reached Kestrel.

**Cause.** `save` wrote the conversation while the second key still had the same words. That failed, so the stored turn kept the id of a reply that the node had deleted.

**Fix.** A save that does not fit removes the second key and tries again. If that fails too, it puts the key back.

**Cost.** None.

**Test.** `TestAFinishedReplyTakesTheRoomOfItsUnfinishedCopy`. `TestUnfinishedWordsOutlastASaveThatDoesNotFit` guards the other side.
