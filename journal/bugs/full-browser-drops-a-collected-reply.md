# A browser whose storage was full dropped a reply that it had collected

**Fixed.**

**Found by** an outside test of the chat page.

**How it showed.** A closed tab's reply was not shown in the next tab, and the following request left that exchange out.

**Cause.** The reply was put in a fresh copy of the conversation, and reached the open one only through the storage.

**Fix.** It is put in the copy that the tab already has.

**Test.** `TestACollectedReplyThatCannotBeSavedStaysInItsConversation`.
