# `join` said "Joined" with a saved invite that had been revoked

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** It exited 0, and listed the models from its last catalogue.

**Cause.** The saved invite was checked only against the saved catalogue. A machine that is refused is sent no newer one.

**Fix.** `join` asks the trackers, and fails if they refuse the invite. `join ID` still goes back to that swarm, for the weights on the disk, and says that the invite is revoked.

**Cost.** Joining again takes up to 3 s more while a tracker is silent.

**Test.** `TestJoiningAgainWithARevokedInviteSaysSo`.
