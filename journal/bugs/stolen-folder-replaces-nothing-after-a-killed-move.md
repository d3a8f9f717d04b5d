# After a killed `trackers --add`, `rotate-key --stolen-folder` replaced nothing

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** It said that an earlier run was now finished, and the thief's keys all still worked.

**Cause.** The command took any leftover `identity.next` for its own, and returned once that was in place.

**Fix.** It puts the leftover in place, and then replaces everything all the same. Recording which command left the file would not do, since the leftover of one theft's remedy can be stolen too.

**Cost.** Running the command again after a kill rotates once more, and so needs a tracker that answers, or `--force`.

**Test.** `TestTheRemedyForAStolenFolderReplacesEveryKeyAfterAKilledMove`, and the script `stolen-folder-replaces-nothing-after-a-killed-move`.
