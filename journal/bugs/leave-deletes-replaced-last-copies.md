# `leave` deleted the only copies of a version that the operator had just replaced

**Fixed.**

**Found by** a review of [the fix for withdrawn models](leave-deletes-withdrawn-last-copies.md).

**How it showed.** A donor with the only copy of the old version left within that version's week, and deleted it without `--force`.

**Cause.** A replaced version needed no witness, and no donor would be one for it.

**Fix.** One rule now covers withdrawn and replaced versions. For its week, `leave` deletes such a slice only on another donor's proof, and says what it has kept.

Where disks are full, donors give an old version's room to the new one, so many hold a last copy of some part of it, which nobody will take. Their owners should not learn to use `--force`, which spares nothing. So `leave` names `--delete-replaced`, which gives up only the replaced versions.

**Cost.** For a week after a replacement, `leave` needs that flag if the donor has a last copy of the old version, if every tracker of a large swarm has been restarted since, or if the other holders run an older Kestrel. It finds that out only when its `--patience` has run out.

**Test.** `TestLeaveKeepsTheLastCopiesOfAReplacedVersion`, `TestLeaveSaysThatItDeletesAReplacedVersion` and `TestLeaveThatDeletesReplacedVersionsSparesOtherLastCopies`.
