# With one file of an imported model missing, the others were ignored too

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The whole model was downloaded again.

**Cause.** A list of imported slices was used only if all of its files were there.

**Fix.** Each slice needs only the files in which it lies. A new import still needs every part.

**Test.** `TestTheOtherPartsOfAnImportOutliveOne`.
