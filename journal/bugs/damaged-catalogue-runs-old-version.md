# With one damaged file, an offline chat got the replaced version although the new one was whole

**Fixed.**

**Found by** an outside test of the fixes to a volunteer's data.

**How it showed.** After the catalogue or the new manifest had been cut short, the old version answered.

**Cause.** The spare copy of a manifest was used only once it was retired, and the catalogue had none.

**Fix.** A listed manifest is taken from its spare file too, and a damaged catalogue from a second copy of it.

**Cost.** Each new catalogue costs one more synced file.

**Test.** `TestRottenFilesCountAsAbsent`.
