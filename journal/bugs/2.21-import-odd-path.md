# An import from a path that was not UTF-8 was forgotten

**Fixed.**

**Found by** an outside test of a volunteer's data.

**How it showed.** `import` reported 100%, and the next command found nothing.

**Cause.** JSON replaced the odd bytes in the saved path.

**Fix.** Such paths are saved as bytes too.

**Test.** `TestAnImportedPathNeedNotBeUTF8`.
