# A chat and a removal without the drive ended the privacy of an earlier version's folder

**Fixed.**

**Found by** reading the code.

**How it showed.** In a test, a private folder of 10a2536 was first started while the drive of its slices was away. A chat stored a slice on the bare mount point, and privacy ended once that was removed.

**Cause.** Only the mount point got a mark, so nothing told of the drive any more.

**Fix.** Before an empty folder of an earlier version gets its mark, `chatter/private` is given another, which no folder has.

**Cost.** Such a machine stays private until its owner deletes `chatter/private`, as each `run` says.

**Test.** `TestAnEarlierVersionsPrivacyOutlastsAChatAndARemovalWithoutTheDrive`.
