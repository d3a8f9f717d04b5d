# An operator who had joined their own swarm was shut out of it when that invite was revoked

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** After `join` with the public invite and `invite --revoke public`, the operator's own chats were refused.

**Cause.** A saved invite came before the `operator` invite, whatever the catalogue said of it.

**Fix.** In the operator's data folder, a revoked invite to its own swarm gives way to the operator's. A donor that is running needs a restart.

**Test.** `TestAnOperatorWhoJoinedIsNotShutOutOfTheirOwnSwarm`.
