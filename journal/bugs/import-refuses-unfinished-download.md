# `import` refused an unfinished download, and the name that `export` had been given for a split model

**Fixed.**

**Found by** an outside test of the disk.

**How it showed.** The help says that what is missing is downloaded instead, but a missing or short part ended the command. The steps in `export --help` failed for a split model.

**Cause.** The files were opened as `publish` opens them, which needs every byte.

**Fix.** `import` takes what there is, and says how to fetch the rest. If no file has the given name, it looks for the parts of that name.

**Test.** `TestImportUsesWhatAnUnfinishedDownloadHas`, `TestImportTakesTheNameThatASplitExportWasGiven`.
