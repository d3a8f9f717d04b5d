# An imported model was still refused for a small cache if it had been used before the import

**Fixed.**

**Found by** an outside test of the fixes to a volunteer's data.

**How it showed.** Both the chat and `config cache` said that the cap was too small.

**Cause.** Only slices that were being read from the imported file were left out of the count.

**Fix.** Any slice that can be read from an imported file is left out, and its copy may always be evicted.

**Test.** `TestCachedCopiesOfAnImportDoNotCountAgainstTheCap`.
