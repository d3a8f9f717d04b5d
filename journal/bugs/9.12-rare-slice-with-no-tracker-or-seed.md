# With neither a tracker nor a seed, a chat can miss a rare slice whose holder is alive

**Open.**

**Found by** a review.

**How it showed.** It has been reasoned, and not seen. It needs a swarm of thousands.

**Cause.** A chatter asks six donors at a time, for a second each, and each knows at most a dozen other peers. In a minute it so covers a few hundred donors.

**Fix.** None has been tried. Donors would need an index among themselves, such as a distributed hash table, or a chat would have to wait for longer than it is promised to.

**Meanwhile,** raise `--patience`, or send the message again, since the search goes on among donors that it has not asked lately. An operator should run the tracker and the seed on different machines.

**Test.** There is none.
