# The new swarm that an operator started after the theft of the root key had the stolen tracker and seed keys

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** `operator/` was moved away, and `init` was run. With the old seed's key, the thief got into the new, closed swarm.

**Cause.** `init` listed whichever keys were in `tracker/` and `seed/`.

**Fix.** A new swarm gets new ones, and the old ones are kept as `identity.old-N`. A tracker that is helping another operator's swarm keeps its key.

**Test.** `TestANewSwarmHasNoneOfAnEarlierOnesKeys`.
