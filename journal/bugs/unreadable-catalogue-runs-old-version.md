# With the catalogue missing or unreadable, a replaced version answered offline

**Fixed.**

**Found by** an outside test of the fixes to a volunteer's data.

**How it showed.** The new version was whole on the disk, and the old one answered.

**Cause.** The second copy of the catalogue was used only if the first could be read and was wrong.

**Fix.** It is used whenever the first does not verify.

**Test.** `TestALostCatalogueIsReadFromItsSpareFile`.
