# A refusal advised a version that the conversation had not begun with

**Fixed.**

**Found by** an outside storm, and a reading of the code.

**How it showed.** A private machine had used two versions, and then heard of a third. After a restart it refused a conversation of the first, and advised the second "to go on with that version". A client that did so changed versions. The storm saw the same on a machine that had been given a copy of its disk from before the conversation's version.

**Cause.** The refusal named only the newest of the versions in question, and spoke as if it were the only one.

**Fix.** It lists them all. An old disk cannot name a version that it has never heard of, so the refusal also says that the right version is the one that the conversation's earlier replies named.

**Test.** `TestARefusalNamesEveryVersionThatAConversationMayHaveBegunWith`
