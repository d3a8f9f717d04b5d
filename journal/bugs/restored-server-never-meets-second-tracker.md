# A restored server with a new tracker never heard that it was behind, if another tracker still ran or a theft had been declared

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** Volunteers joined with its invite, and stayed where they were. Its changes reached only newcomers.

**Cause.** The first fix for [such a server](restored-tracker-strands-volunteers.md) did nothing if a listed tracker answered, or if a theft had overruled the server's catalogue.

**Fix.** `join` sends that tracker the machine's catalogue in those cases too. The server then says that it is behind, at `/healthz` too, and `catch-up` mends it. After a theft the operator must run `catch-up --keep swarm`, add the tracker again, and hand out the new invite.

**Cost.** Whoever has both a removed tracker's key and an earlier signing key gets the catalogue of a machine that joins with their invite.

**Test.** `TestJoiningTellsARestoredServerThatItIsBehind`.
