# `export` of a model in parts left an earlier file under the name that it was given

**Fixed.**

**Found by** an outside test of the commands.

**How it showed.** `export`, `rm` and `import` of that name then imported the earlier version, and the current one failed offline.

**Cause.** The parts get numbered names, and `import` prefers a file that has the very name.

**Fix.** Such an export is refused before it fetches anything, and says to delete that file or to choose another name.

**Test.** `TestAnExportInPartsLeavesNoOtherFileUnderItsName`.
