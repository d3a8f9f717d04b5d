# `run LINK` did not save quiet hours that were stricter than the saved ones

**Fixed.**

**Found by** an outside test of the links.

**How it showed.** With one hour saved and eight given, one stayed.

**Cause.** Quiet hours counted as stricter only if none were saved.

**Fix.** They are saved if they cover the saved ones. Otherwise `run` says that they hold for this chat alone.

**Cost.** None.

**Test.** `TestRunWithALinkSavesQuietHoursThatCoverTheSavedOnes`.
