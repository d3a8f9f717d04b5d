# On a full disk `rm` freed nothing

**Fixed.**

**Found by** an outside test of the fixes to a volunteer's data.

**How it showed.** It failed with `no space left on device`.

**Cause.** Since the fix for lost imports, it wrote a shorter list of imported slices before it deleted any file.

**Fix.** It deletes the files first. If there is still no room, the old list stays.

**Test.** `TestDeleteFreesAFullDiskBeforeItShortensAList`.
