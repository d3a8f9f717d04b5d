# A start with an old import's file present erased a newer import of the same model

**Fixed.**

**Found by** an outside test of a volunteer's data.

**How it showed.** With the old drive away again, the offline chat failed, though the newer file had never moved.

**Cause.** The oldest list took every slice, so the newer one was unused, and was deleted.

**Fix.** Only `rm` deletes a list. A slice is read by the newest link that works, and the store looks at the files again before each chat and every 30 s.

**Test.** `TestEveryImportOfAModelIsRemembered`.
