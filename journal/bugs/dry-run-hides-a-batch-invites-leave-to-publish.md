# `catch-up --dry-run` showed nothing of a thief's new publisher

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** It printed nothing at all.

**Cause.** Publishers were looked for among the invites' entries, which a batch's members lack.

**Fix.** The publishers themselves are listed, and so are projectors, each version's publisher, and readmissions. A catalogue in which nothing shows gets a line that says so.

**Cost.** None.

**Test.** `TestCatchingUpShowsThePublisherOfABatchAndAnyUnnamedChange`, and the script `dry-run-hides-a-batch-invites-leave-to-publish`.
