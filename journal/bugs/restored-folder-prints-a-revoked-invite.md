# `invite` in a restored folder printed an invite that the swarm had revoked

**Fixed.**

**Found by** reading the operator's commands, and then shown by a test.

**How it showed.** The command succeeded, although the tracker beside it knew of the revocation.

**Cause.** Only commands that sign compared the folder with the swarm.

**Fix.** `invite` refuses if a newer catalogue revokes that invite. It still prints any other, since a server that has lost its tracker's key must hand one out before it can catch up. For the public invite it asks no tracker, and goes by what this machine's nodes have saved.

**Cost.** None.

**Test.** `TestAFolderThatIsBehindPrintsNoInviteThatTheSwarmHasRevoked`.
