# A second tracker that had missed a replacement confirmed the old version

**Fixed.**

**Found by** an outside test of answers.

**How it showed.** It came back with one donor while the first server was frozen, and confirmed its catalogue 25 s later.

**Cause.** Having caught up was taken to mean having heard the whole swarm, but one donor is enough for that.

**Fix.** Without a seed, a tracker needs many donors. See [when a catalogue counts as the newest](../when-a-catalogue-is-confirmed.md).

**Cost.** A small swarm's second tracker confirms nothing while the seed is down.

**Test.** `TestWhoseWordConfirmsTheCatalogueOfATrackerThatHasRestarted`, and the script `returning-second-tracker-confirms-a-replaced-version`.
