# After an upgrade, a model that only other users had fetched shut them out of the rest

**Fixed.**

**Found by** an outside test of [the fix for a pull after going back](guest-evicts-a-model-pulled-after-going-back.md).

**How it showed.** Their chats on cb4b95a had fetched all of one model, which filled the cache. After the upgrade, their chats with any other were refused.

**Cause.** That fix took a whole model with no mark for the owner's, but cb4b95a left no mark for other users' chats.

**Fix.** At the first start after such a version, each whole model that it had not marked as the owner's is marked as theirs.

**Cost.** If the owner went back from cb4b95a to a version that marks nothing, and pulled a model there, it is the owner's only from their next use of it, as on cb4b95a.

**Test.** `TestAnUpgradeKeepsAnEarlierVersionsWordThatAWholeModelIsNobodys`
