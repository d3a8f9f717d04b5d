# `export --move` of one model emptied the cache of another that shared its weights

**Fixed.**

**Found by** an outside test of what a volunteer keeps. 82c33128 does the same.

**How it showed.** A user pulled a model and its fine-tune, moved the fine-tune to a drive, and unplugged that. One slice of 111 was left, and the other model failed offline.

**Cause.** The move deleted the cache's file of every slice that it had written.

**Fix.** It leaves those that were in the cache at its start, and that another model or version here has too, by the same test as `rm`. The command names those models.
An outside test then found that removing them freed nothing, since the moved model has the same slices. So `rm` also deletes cached copies that stay only for a model which is wholly imported, and was not wholly cached.

**Cost.** Such weights are on the disk twice until the other model is removed, so the move needs that room. As for `rm`, a model counts as being here if it has the same header as one that is.

**Test.** `TestAMoveLeavesTheWeightsThatAnotherModelShares`
