# Import left out newer replies, spliced two histories into one, and reported what it had not done

**Fixed.**

**Found by** an outside test of the pages in a browser.

**How it showed.** After a Retry in one browser, the other kept the old reply and put the new question after it. Two ways on from one turn became one conversation. The page said "Imported 5 conversations" when it had added none, or had no room.

**Cause.** Import compared only the turns' ids, and appended those that were lacking.

**Fix.** An import is the union of two trees, and its message counts what was saved. [The page keeps a tree](../page-keeps-a-tree.md).

**Test.** `TestAnImportIsTheUnionOfTwoTrees`.
