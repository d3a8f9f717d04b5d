# A trimmed conversation changed version if another had begun with its first exchange

**Fixed.**

**Found by** a simulation of many conversations that share their questions.

**How it showed.** The client had cut one reply, and trimmed its history so that this came first. Another version had given that very text at the start of another conversation. That version went on, although the conversation's other reply was the first one's, and whole.

**Cause.** Each version knew one reply. The match with an exact history then decided, but a trimmed history only seems exact.

**Fix.** If two versions know equally many replies, but not the same ones, the turn is refused.

**Cost.** A conversation that was moved to another version on purpose is refused too, if its history is trimmed to equally many replies of each.

**Test.** `TestTwoVersionsThatEachKnowAnotherReplyLeaveADoubt`, `TestNoConversationThatHasAReplyOfItsOwnChangesVersionInACrowd`
