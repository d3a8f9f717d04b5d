# A chat said to `rm` a kept model, and `rm` said that it was unknown

**Fixed.**

**Found by** an outside test of ways to lose data.

**How it showed.** A user kept a model, joined another swarm, and ran out of room. `rm` of the name in the error failed, or acted on the new swarm's model of that name.

**Cause.** The error named every swarm's kept models bare, and `rm` looked only in the current swarm.

**Fix.** The error gives `NAME@VERSION`, by which `rm` reaches any kept version, even if its swarm's folder is gone. A bare name still deletes nothing of another swarm, but its error gives that command.

**Cost.** None. `list` still shows only the current swarm.

**Test.** `TestAnotherSwarmsKeptModelIsRemovedAsTheErrorSays`
