# `catch-up` could lose track of where a folder and the swarm had parted, and then drop the folder's own changes

**Fixed.**

**Found by** a reading of the code, in an outside test of the operator's commands.

**How it showed.** A restored folder signed a ban, and was then given another owner. If the swarm was further ahead than a catalogue remembers, `catch-up` dropped the ban. And a folder that had just caught up could not join a second fork.

**Cause.** Any change to the catalogue's file counted as a new restore, after which the folder took itself to have no changes of its own. Taking the swarm's catalogue did not save the replaced one in `history/`.

**Fix.** A folder that has signed since an earlier restore, and seems to have been restored again, asks the operator to choose if the ancestors do not settle it. The replaced catalogue is saved.

**Test.** `TestARestoredFolderThatIsGivenAnotherOwnerKeepsItsChanges`, `TestAFolderThatHasCaughtUpCanJoinAnEarlierFork`.
