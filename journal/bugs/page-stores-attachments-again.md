# Each edit stored all attachments again

**Fixed.**

**Found by** an outside test of the pages in a browser.

**How it showed.** With a file of 1.5 MB, the third edit found no room, and was gone after a reload.

**Cause.** A branch was a whole copy.

**Fix.** A long text has a key of its own, to which branches refer. [The page keeps a tree](../page-keeps-a-tree.md).

**Cost.** A tab that is still open from ed313c81 cannot read such a reference, and would export it in the attachment's place. The changelog says to reload it. An export still has a copy for each branch.

**Test.** `TestAnAttachmentIsStoredOnceForAllBranches`.
