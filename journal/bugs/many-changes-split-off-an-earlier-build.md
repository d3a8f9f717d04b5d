# Many unconfirmed changes split off a node of an earlier build

**Fixed.**

**Found by** a second outside test of the fixes to the operator's commands.

**How it showed.** A donor of 82c33128 was off from the 135th of 270 changes that no tracker confirmed. It then refused the newest catalogue.

**Cause.** Its stamp was in [a list that earlier builds do not read](../ancestors-reach-the-last-agreement.md). That fix caused this.

**Fix.** While a tracker passes the changes on, and the folder does not look restored, the oldest stamps go in that list instead of the middle ones. An earlier build then sees just what its own release would have signed.

Having the seed sign once more after a confirmation was rejected. A restored server that hears from nobody would fork by itself.

**Cost.** After a snapshot is rolled back, 256 unconfirmed changes beside a running tracker make a node of 82c33128 give up its branch, as they do in that release. Nodes of this build keep theirs.

**Test.** `TestAnEarlierBuildFollowsAnyNumberOfChangesThatATrackerHasPassedOn`, `TestARestoredFolderDoesNotPassForADescendantWithAnEarlierBuild`, and the script `many-changes-split-off-an-earlier-build`.
