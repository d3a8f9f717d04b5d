# `status` counted a seed that had been removed from the catalogue

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** After `seeds --remove`, it still showed two seeds.

**Cause.** The count went by the role that each peer gave for itself.

**Fix.** Only the seeds that the catalogue names are counted. The tracker already believed no others in anything else, and `seeds --remove` keeps the last one.

**Test.** `TestARemovedSeedIsNotCountedAsOne`.
