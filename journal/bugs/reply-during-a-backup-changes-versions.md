# A conversation that began during a backup changed versions after that was restored

**Fixed.**

**Found by** an outside test of the latest fixes.

**How it showed.** The backup had the record of replies from before the conversation, and [the anchor](../gaps-in-the-record.md) from after it. The next turn came from the new version with status 200.

**Cause.** The anchor was the present one, and nothing tied it to the record. Renewing it at each stop had hidden that.

**Fix.** The mark also gives the record's size, and a smaller record is a gap. Unlike a renewal at the stop, that covers a kill, and a restore of the record alone.

**Test.** `TestAConversationFromAGapInTheRecordDoesNotChangeVersions`, and the script `reply-during-a-backup-changes-versions`.
