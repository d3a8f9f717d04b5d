# An export could overwrite another model's imported file while that model was also cached

**Fixed.**

**Found by** reading the code.

**How it showed.** A later eviction would then have lost the model.

**Cause.** The check looked only at the slices that were being read from the file just then.

**Fix.** It looks at all that was imported from the file.

**Test.** `TestAnExportSparesTheImportOfAModelThatIsAlsoCached`.
