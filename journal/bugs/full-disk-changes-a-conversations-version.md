# A conversation that was held on a full disk went on with another version after a restart

**Fixed.**

**Found by** an outside test of a swarm under faults.

**How it showed.** Three turns succeeded on a full disk. After a restart and a replacement, the fourth came from the new version with status 200.

**Cause.** Fingerprints that could not be saved were kept only in memory, and nothing told the next process that some were missing.

**Fix.** While any reply is unsaved, the chatter deletes its anchor, so the next start finds [a gap](../gaps-in-the-record.md). It makes a new one once all is saved. Leaving an empty file instead was suggested, but its folder may have to be made, which needs a block.

**Cost.** For a week after such a restart, made-up examples are refused if the machine has a version that has been replaced. A disk that has become read-only can be given no sign at all.

**Test.** `TestAConversationFromAGapInTheRecordDoesNotChangeVersions`, and the script `full-disk-changes-a-conversations-version`.
