# On a replacement machine, `rotate-key --stolen-folder` left the stolen tracker listed without a word

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** Every node went on trusting that key.

**Cause.** Only the tracker whose key is on this machine is replaced, and the command cannot know which others were stolen.

**Fix.** It names each tracker that stays, and the command that removes it. See [the related bug](stolen-folder-leaves-thiefs-model.md).

**Test.** `TestTheThiefOfADataFolderIsLeftNothing`.
