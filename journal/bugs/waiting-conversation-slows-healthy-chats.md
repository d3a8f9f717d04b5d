# A conversation that waited for a damaged model made healthy models' chats take a minute

**Fixed.**

**Found by** an outside test that checked a record of storms against the promises.

**How it showed.** The seed's file of one model was cut short, and a conversation in a terminal waited for it. The same machine's first chat with a healthy model took 60 s, in place of 1 or 2.

**Cause.** Each refusal put the seed in backoff for all models, as with [a pull that has no holder](pull-never-fails-beside-chats.md).

**Fix.** A seed's refusal counts against that model alone.

**Cost.** The sound slices of the damaged model still wait out that backoff.

**Test.** `TestASeedThatLacksOneModelIsStillAskedForOthers`
