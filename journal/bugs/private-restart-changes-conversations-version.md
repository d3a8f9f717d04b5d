# After a private restart, a conversation changed version if the new one had given its reply to another question

**Fixed.**

**Found by** an outside storm.

**How it showed.** The new version had given the same 64 bytes or more in another conversation. The old conversation then went on with it, where it should have been refused.

**Cause.** A long reply that matched by itself passed for knowledge of the conversation.

**Fix.** On such a machine, only a match that covers the message before the reply, or its call's id, dispels the doubt.

**Cost.** On a private machine that has restarted since a replacement, a client that rewrites its earlier questions must name its version.

**Test.** `TestTheSameReplyToAnotherQuestionLeavesAPrivateMachinesDoubt`
