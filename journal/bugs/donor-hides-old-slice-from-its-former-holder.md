# A holder never told a neighbour of a slice that the neighbour had once had itself

**Fixed.**

**Found by** an outside test of the core, which followed up a turn that had failed in a storm.

**How it showed.** A chatter had a version while three donors fetched it, and its cache later gave that room to the new version. Once the tracker had forgotten the old one, a turn on it failed with `no reachable holder`, although all three donors were connected to the chatter.

**Cause.** A node left out of its announcements the slices that the neighbour had announced, and nobody announces a loss. Usually a tracker's answer made up for that.

**Fix.** A node announces each whole slice to every neighbour that follows the model.

**Cost.** In 16 simulated swarms there were 2% more messages, and the p99 ratio went from 1.582 to 1.644 (an interval of +0.02 to +0.13). No turn failed. The holder must be upgraded.

**Test.** The story in `serving.txt` of a neighbour that is told of a slice that it has announced itself.
