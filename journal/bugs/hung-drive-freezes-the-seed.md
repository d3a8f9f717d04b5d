# With one model on a drive that hung, the seed passed on no change of the catalogue

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** `withdraw` and `publish` succeeded, but a newcomer still got the replaced version's reply a minute later, and `/healthz` did not answer.

**Cause.** The seed looked at every model's files, with no time limit, before it offered a new catalogue. One lock covered the files of all models, so a single hung read held up the others too.

**Fix.** Each model has its own files and its own share of reads, and no lock is held while a file is touched. A drive gets 3 s to answer, after which its model counts as damaged and the seed goes on. A model that has been withdrawn is not looked at. A read that has hung still keeps its own request waiting.

**Cost.** A drive that takes over 3 s to wake delays a newly published model by 10 s.

**Test.** `TestOriginGoesOnBesideADriveThatHangs`.
