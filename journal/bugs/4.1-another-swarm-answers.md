# While `serve --join B` ran, commands meant for swarm A silently acted on B

**Fixed.**

**Found by** an outside test of a volunteer's disk and limits, and by an outside test of the clients.

**How it showed.** `run m` gave the other swarm's reply, and `rm m` deleted the other swarm's model.

**Cause.** A command compared its swarm with that of the running process only if `--join` was given.

**Fix.** Every command that uses another's chatter compares the swarms, and refuses if they differ. Only a machine that has joined no swarm takes the running one.

**Cost.** With a service that runs in another swarm than the default, commands need `--join`.

**Test.** `TestACommandIsNotAnsweredFromAnotherSwarm`
