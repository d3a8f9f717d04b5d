# A killed `rotate-key --stolen-folder` listed a tracker whose key was never saved

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** The swarm had no tracker, and a second run did not mend that.

**Cause.** The new keys were saved after the catalogue.

**Fix.** They are saved first, and the next start or run puts them in place. See [the related bug](stolen-folder-leaves-thiefs-model.md).

**Test.** `TestTheThiefOfADataFolderIsLeftNothing`.
