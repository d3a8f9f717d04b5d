# After a move by the guide, the old server never stopped

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The operator published on the new machine before `trackers --add`. Both seeds kept one id, and new models got no copies.

**Cause.** The seed's key was renewed only in a folder that looked copied, and a change that the old tracker confirmed ended that.

**Fix.** Repeating this machine's own listed name is itself taken for a move. The key stays only if the seed is running here in a folder that is no copy, so that a repeated command does not shut out a live seed.

**Cost.** On a stopped server that has not moved, that command now gives the seed a new key, and says so.

**Test.** `TestAMoveRenewsTheSeedsKeyAlthoughTheFolderShowsNoSignOfIt`, and the script `early-change-keeps-old-server-alive`.
