# After a rollback, a revoked publisher erased her revocation, a ban and a withdrawal

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** After 270 changes of hers, honest donors took her catalogue for a descendant.

**Cause.** Her own donors made the tracker sure, so each change let the fork slide off the list of ancestors.

**Fix.** Her changes keep the ancestors until 2,304 are listed, which her rate makes take days. Her own donors alone also no longer bear the server out.

**Cost.** Up to 70 kB of catalogue while only publishers make changes.

**Test.** `TestNoNumberOfAPublishersChangesHidesAFork`, and the script `revoked-publisher-erases-her-revocation`.
