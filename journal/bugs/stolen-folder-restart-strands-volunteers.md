# `rotate-key --stolen-folder` said to restart before the volunteers had heard of the new keys

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** A prompt restart cut off up to all of twelve online donors.

**Cause.** The command waited only for the tracker, and went on even if none answered.

**Fix.** It waits ten seconds more, and refuses without `--force` if no tracker answers. The test checks the refusal, and not the wait. See [the related bug](stolen-folder-leaves-thiefs-model.md).

**Test.** `TestTheThiefOfADataFolderIsLeftNothing`.
