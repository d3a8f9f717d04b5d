# A chatter forgot that a folder which was away had private slices

**Fixed.**

**Found by** a review of the code, which left it as a lead.

**How it showed.** In two ways, a chatter became public with slices that it had fetched in private.
`chatter/private` could not be read at a start while the drive was away, a chat fetched a slice, and that was removed before the drive came back. Or the folder of slices was copied, `rm` emptied the original, and the copy was put back.

**Cause.** A list that could not be read was emptied at the first fetch, and with it went the drive's mark. And a mark meant nothing once privacy had ended.

**Fix.** Such a list is read again, and if that fails too it is replaced by a mark that no folder has. The last 256 marks that have ended are kept in `chatter/private-ended`, and a folder that has one makes the chatter private again.

**Cost.** After a list has stayed unreadable, only deleting it ends privacy. A copy that comes back counts as private in full, until `rm`.

**Test.** `TestPrivacyOutlastsAnUnreadableListWhileTheDriveIsAway` and `TestACopyOfThePrivateSlicesIsStillPrivateAfterTheyAreDeleted`.
