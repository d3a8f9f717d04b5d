# A `publish` that failed had already pointed the live model at another file

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** After Ctrl-C in the sample chats, the seed dropped the model at the next change, because the copy that was never published had been removed.

**Cause.** The model's records were written after hashing, long before signing.

**Fix.** Nothing is written until the catalogue has been signed under the lock. The paths of a model that is already there change only after the catalogue has been saved.

**Test.** `TestAFailedPublishLeavesTheSeedItsFile`.
