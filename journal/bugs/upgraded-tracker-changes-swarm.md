# After an upgrade, a tracker on a machine that had once run `init` served that swarm in place of the one that it had joined

**Fixed.**

**Found by** a reading of the code, in an outside test of the operator's commands.

**How it showed.** `kestrel tracker`, with no `--join`, left the swarm that listed it.

**Cause.** The command had come to prefer the swarm that is run from the data folder.

**Fix.** A tracker whose saved catalogue is that of a joined swarm stays in that swarm.

**Test.** `TestATrackerStaysInTheSwarmThatItHasServed`.
