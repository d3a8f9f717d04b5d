# While the seed was down, a model lost its web address to a local copy that nobody could serve

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The operator published a local copy of a model that came from a web server, and then made an invite. Every new chat failed, although the web server was up.

**Cause.** An [interim catalogue](invite-announces-unserved-model.md) held a model back only if its manifest was new, and the manifest was the same.

**Fix.** An entry also waits for the seed if it gives up a web address that the swarm has.

**Test.** `TestAWebAddressIsKeptWhileItsLocalCopyWaitsForTheSeed`.
