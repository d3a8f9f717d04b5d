# What a revoked publisher has withdrawn on a rolled-back server stays withdrawn after `catch-up`

**Open.** Publish the file again. Donors keep their copies until a `discard`.

**Found by** [an outside test of publishers](revoked-publisher-vouches-for-a-rolled-back-server.md).

**How it showed.** A newcomer got `unknown model`. It now takes donors that are stale or false, and are not on her invite.

**Cause.** A join takes back her listings, but nothing records who has withdrawn a version.

**Fix.** None was built. The retired version would have to name the publisher, and the join make an exception to the rule that a withdrawal stands.

**Test.** `TestAJoinUndoesTheWithdrawalOfARevokedPublisher`, which is expected to fail.
