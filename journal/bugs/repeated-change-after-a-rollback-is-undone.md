# `catch-up` undid a revocation that was repeated after a rollback

**Fixed.**

**Found by** reading, in an outside test of the operator's commands.

**How it showed.** The operator revoked a donor, and later let it in again. The disk was rolled back to a snapshot from just before the revocation, and the operator revoked the donor again. `catch-up` let it in. A ban, an `enrol --remove` and a withdrawal were undone in the same way.

**Cause.** The second catalogue was the first one, byte for byte. So the swarm's descended from it, and the folder seemed merely behind.

**Fix.** Each of those four changes signs a random `nonce`. The repeat is then a fork, and the join keeps it, as it does after any other rollback.

**Cost.** One more field. To repeat the swarm's very last such change in a restored folder now needs a `catch-up`, like any other change there.

**Test.** `TestAChangeThatIsRepeatedAfterARollbackOutlastsItsUndoing`.
