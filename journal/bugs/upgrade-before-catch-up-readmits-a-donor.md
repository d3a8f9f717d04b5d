# An upgrade between a restore and `catch-up` let a revoked donor back in

**Fixed.** No release had it.

**Found by** an outside test of the operator's commands.

**How it showed.** Under 5a54d35f, a donor was revoked again in a restored folder. After an upgrade, `catch-up` let that donor in by an invite that the swarm had enrolled meanwhile.

**Cause.** Once [revocations had a nonce](repeated-change-after-a-rollback-is-undone.md), no test needed the check for this, and we deleted it. But a stored revocation may have no nonce.

**Fix.** The check is back.

**Cost.** None.

**Test.** `TestARevocationThatWasRepeatedWithNoNonceOutlastsCatchingUp`.
