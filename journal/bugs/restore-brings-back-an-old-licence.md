# After a restore, a model that was published again got the licence that the operator had corrected

**Fixed.**

**Found by** an outside test of lost data.

**How it showed.** `show` gave MIT in place of CC-BY-NC-4.0.

**Cause.** Only the folder kept a withdrawn name's texts, so the backup's counted as the last word.

**Fix.** The catalogue carries them, and a join merges them. Marking the backup's texts as doubtful was rejected: it would have asked for what the swarm could have kept.

**Cost.** A field of at most 64 kB of texts. It cannot help with what an earlier build withdrew.

**Test.** `TestARestoredFolderKnowsTheTextsOfAModelThatWasWithdrawnSince`, and the script `restore-brings-back-an-old-licence`.
