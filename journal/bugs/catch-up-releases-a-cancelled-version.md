# `catch-up` offered everyone a staged version that the operator had cancelled

**Fixed.**

**Found by** a second outside test of the operator's commands.

**How it showed.** After a restore, `release m` released the faulty version in the backup, and the join kept that.

**Cause.** A cancellation left no record, so the join saw a change on only one side.

**Fix.** The catalogue names a cancelled version as withdrawn, which a join keeps. A cancellation in the restored folder still does not undo the swarm's release. The first try inferred that from the version's absence. That failed an existing test, since it cannot tell a cancellation from staging the next version.

**Cost.** None.

**Test.** `TestAJoinDoesNotReleaseAVersionThatTheSwarmHasCancelled`, and the script `catch-up-releases-a-cancelled-version`.
