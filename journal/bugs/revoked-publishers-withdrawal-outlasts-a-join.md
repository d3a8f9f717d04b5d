# What a revoked publisher had withdrawn on a rolled-back server stayed withdrawn after `catch-up`

**Fixed.**

**Found by** [an outside test of publishers](revoked-publisher-vouches-for-a-rolled-back-server.md).

**How it showed.** A newcomer got `unknown model`. It takes donors that are stale or false, and are not on her invite.

**Cause.** A join took back her listings, but nothing recorded who had withdrawn a version.

**Fix.** A catalogue names the publisher who asked for it. A join reverts each withdrawal or cancellation that this folder has signed for one whom the swarm has dismissed, by the usual merge with the catalogue from before it, and says so. One stays if somebody else has withdrawn that name again.

Doing so for the swarm's side too was rejected. An operator who revokes her in an old backup would bring back what she had rightly withdrawn months ago. If the swarm's side is the stale one, `--keep mine` brings the model back.

**Cost.** About 80 bytes in a publisher's catalogue.

**Test.** `TestAJoinUndoesTheWithdrawalsOfADismissedPublisher` has 13 orders of her steps and the operator's.
