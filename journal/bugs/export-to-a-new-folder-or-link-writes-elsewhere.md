# `export` replaced a symbolic link, and took `new/` for a file's name

**Fixed.**

**Found by** an outside test of upgrades.

**How it showed.** Both exited 0. A link to a drive that was not mounted became a plain file on the wrong disk.

**Cause.** The path was cleaned, and the finished file was renamed over the name.

**Fix.** `export` refuses a name that can only be a folder's. It writes to a link's target, and fails if that has no folder.

**Cost.** None.

**Test.** `TestAnExportGoesToALinksTargetAndToNoFolder`
