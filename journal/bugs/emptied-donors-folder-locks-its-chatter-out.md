# A chatter filled a donor's emptied folder, and was then refused its own slices

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** A donor's drive had been emptied with `rm DRIVE/*`, which spares the hidden mark, and given to a chatter. A pull filled it, and every later command was refused until the mark was deleted.

**Cause.** [An earlier fix](stopped-donors-folder-is-emptied-by-another-chatter.md) refused a marked folder only once it had slices.

**Fix.** A chatter refuses it from the start, and the error names the file to delete.

**Test.** `TestACacheIsRefusedADonorsFolderEvenIfThatIsEmpty`.
