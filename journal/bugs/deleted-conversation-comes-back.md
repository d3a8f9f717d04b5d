# A conversation that was deleted in one tab came back from another

**Fixed.**

**Found by** a reading of the code, and shown by a test.

**How it showed.** The other tab went on with its reply, and saved the whole conversation again at its end.

**Cause.** A tab took a missing conversation for one that had yet to be saved.

**Fix.** A tab that hears of a deletion stops its reply and drops the conversation, as the tab that deleted it does.

**Test.** `TestAConversationThatIsDeletedInAnotherTabStaysDeleted`
