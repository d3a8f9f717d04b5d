# After a chatter's folder was restored, a conversation went on with another version

**Fixed.**

**Found by** an outside search for wrong answers.

**How it showed.** A conversation began after a backup. The backup was restored and the model replaced, and the next turn came from the new version with status 200.

**Cause.** A conversation whose replies were all unknown counted as new.

**Fix.** The chatter notices a restored folder, and then refuses such a conversation, naming the versions that can go on with it. [The rule](../gaps-in-the-record.md) also lists the restores that it cannot notice.

**Cost.** For a week after a restore or a copy, made-up examples are refused too if the machine has a version of the model that has been replaced, unless the client names a version. After that week an unknown conversation counts as new again. Each reply begins by writing one small file.

**Test.** `TestAConversationFromAGapInTheRecordDoesNotChangeVersions`, and the script `restored-chatter-changes-a-conversations-version`.
