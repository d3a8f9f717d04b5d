# A donor deleted the copies of a stopped donor whose folder it shared

**Fixed.**

**Found by** a review of [the fix for a chatter in that place](stopped-donors-folder-is-emptied-by-another-chatter.md).

**How it showed.** Two donors' `slices` were links to one folder. While the first was stopped, `leave --force` in the second deleted all of its copies.

**Cause.** The mark in the folder did not say whose it was.

**Fix.** The mark holds the path of its donor's folder. A donor neither starts nor leaves if that path still has a donor with another key, whose `slices` lead to the same place. So a data folder that has been moved, restored or given a new key keeps its slices.

**Cost.** Of two donors that have taken turns so far, the one that starts second is refused until it has a folder of its own. [A donor that cannot be seen at that path](unseen-donors-folder-is-emptied-by-another-donor.md) was spared only later.

**Test.** `TestADonorSparesTheFolderOfAnotherThatIsStopped`. `TestADonorKeepsItsLinkedFolderWhenItIsMovedCopiedOrGivenANewKey` guards the other side.
