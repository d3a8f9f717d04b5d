# After a new chat template, removing the old version left no version that ran offline

**Fixed.**

**Found by** reading the code.

**How it showed.** `rm MODEL@OLD` deleted the weights that the new version shares. `rm --withdrawn` kept them, but deleted the only header.

**Cause.** The new version counted as being here only once its header had been fetched, and nothing fetched that.

**Fix.** Both commands keep what the listed version shares. If that is most of it, they first fetch its header, and delete nothing if they cannot.

**Cost.** Such a removal needs a holder of the header. `rm MODEL` still works offline.

**Test.** `TestRemovingAReplacedVersionLeavesTheListedOneRunning`.
