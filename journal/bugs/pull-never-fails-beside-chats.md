# A pull that had no holder hung for as long as the machine chatted, and slowed those chats

**Fixed.**

**Found by** an outside test that checked a record of storms against the promises.

**How it showed.** With a patience of 5 s, `pull --all` still waited after 80 s. Meanwhile chats with a healthy model took 11 s in place of 0.2 s.

**Cause.** A pull queues behind chats, so any chunk of theirs renewed its patience, whether or not anybody had its slices. And the seed, which had lost that model's file, was put in backoff for all models at each refusal.

**Fix.** At each tick a pull's fetch asks the scheduler whether any of its slices has a source: a neighbour that has it, a holder that a tracker has named, or an origin that has not refused the model. If none has, only the other batches of its own model keep it waiting. A seed's refusal counts against that model alone.

**What was tried.** Giving such a fetch no credit at all was simpler. But then one lost slice would end a pull after a minute, where it now fetches everything else first.

**Cost.** A holder that a tracker keeps naming, and that can be dialled but never delivers, still counts as a source.

**Test.** `TestAPullWithNoSourceWaitsOnlyForItsOwnModel`, `TestASeedThatLacksOneModelIsStillAskedForOthers`
