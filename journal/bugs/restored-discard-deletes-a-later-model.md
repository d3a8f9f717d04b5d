# A `discard` from before the backup destroyed a model that was published later

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** After a restore and 270 invites, donors deleted every copy of 70 of the 130 slices of a version that nobody had withdrawn.

**Cause.** The restored catalogue passed for the swarm's descendant, and each change had renewed its discard.

**Fix.** The descent is mended, and a discard ends before its catalogue can pass for the descendant of another branch. See [how a catalogue shows its descent](../ancestors-reach-the-last-agreement.md). Limiting a discard to the versions in `Retired` was rejected: a staged version that another has replaced and a thief's are not in that list, and `discard` is how their room is freed.

**Cost.** A discard ends after 256 further changes, and must then be run again.

**Test.** `TestADiscardEndsBeforeItCanReachAnotherBranch`, and the script `restored-discard-deletes-a-later-model`.
