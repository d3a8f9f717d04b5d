# With the weights on their own drive, restoring the data folder let a chat evict a kept model

**Fixed.**

**Found by** an outside test of ways to lose data.

**How it showed.** `chatter/slices` was a link to a large drive, and the data folder was restored from before a `pull --all`. The next chat evicted 7 of the withdrawn model's 101 slices.

**Cause.** The note of the migration lay beside the slices, but the records lay in the data folder. So a missing record meant that a version was not kept.

**Fix.** Each version is [recorded in both places](../kept-models.md#the-record), and either is enough. That also covers the loss of one record, and a copy of the data folder that shares the drive.

**Cost.** A backup from before an `rm` makes that version kept again, until the next `rm`.

**Test.** `TestAKeptModelOutlivesTheLossOfOtherFiles`
