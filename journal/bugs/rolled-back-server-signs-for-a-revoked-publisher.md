# A rolled-back server signed for a revoked publisher

**Inherent,** if no member who has heard of the revocation is online, and two other donors are. It is fixed otherwise.

**Found by** [an outside check](../outside-check-7.md).

**How it showed.** The server's disk went back to a snapshot from before the revocation. The publisher replaced a model, and `catch-up` then gave that version to the swarm.

**Cause.** A snapshot shows no sign of a restore, and the publisher's own donor was enough for the tracker to catch up.

**Fix.** [Every start counts as a restore](../every-start-is-a-restore.md), which also has the proof that some case must remain. There the version is suspended once the server hears of the revocation, and the join takes it back. A withdrawal by that publisher stands.

**Test.** `TestHostIsEnoughAfterARollbackAndSignsForNoRevokedPublisher`, `TestWhatAStaleFolderHasSignedForADismissedPublisherIsSuspendedAndTakenBack`.
