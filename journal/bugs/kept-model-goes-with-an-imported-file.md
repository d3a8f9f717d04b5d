# A model that `list` called kept went with an imported file

**Fixed.**

**Found by** an outside test of ways to lose data.

**How it showed.** A user imported a file, saved the model with either kind of pull, and deleted the file. The pulls had copied nothing, `list` had said `100.0%, kept`, and the machine was left with no slice.

**Cause.** A pull counted a linked slice as present, and recorded the version as kept.

**Fix.** [Kept means that the machine owns the bytes](../kept-models.md#what-kept-means). Both pulls copy linked slices. If the copy does not fit, they fetch the rest as before and say that the model is not kept. `list` calls no version kept while any of it is read from a user's file.

**What was tried.** At first a background pull with no room recorded the version anyway, once the file had gone. A chat then filled a small cache with slices that could not be evicted, and failed. It now records a version only if the rest fits.

**Cost.** `pull --all` of an imported or moved model takes its size on the disk a second time.

**Test.** `TestAPullCopiesWhatIsOnlyImported`, `TestAnImportedModelWithNoRoomForACopyIsNotKept`
