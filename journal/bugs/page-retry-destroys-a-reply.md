# Retry on the last turn destroyed a finished reply

**Fixed.**

**Found by** an outside test of the pages in a browser.

**How it showed.** On any earlier turn the same button kept both.

**Cause.** The last turn was retried in place.

**Fix.** A reply that has any words is first saved as another branch. [The page keeps a tree](../page-keeps-a-tree.md).

**Test.** `TestRetryKeepsAFinishedReplyAsABranch`.
