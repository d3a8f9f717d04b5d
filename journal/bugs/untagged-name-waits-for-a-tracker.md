# With the host down, `run NAME` waited a minute for a model that was on the disk

**Fixed.**

**Found by** an outside test of every promise, with a record of clients' requests.

**How it showed.** `q:Q4_K_M` was kept in full. `run q` answered after 61 s, and `run q:Q4_K_M` after 2 s. If that tag had been withdrawn, `run q` failed.

**Cause.** The tag was completed only after the bare name had failed, and that waited a whole patience for a manifest. Retired versions were never chosen.

**Fix.** While no tracker answers, a name that this machine knows only with tags is unknown at once. The choice of a tag prefers one that is complete here, even if it is retired.

**Considered and rejected.** Listing the models before every chat. That describes each of them, and delays a first chat until the catalogue has come.

**Cost.** During an outage, a request for a bare name that has only just been published beside its tags gets 404 instead of waiting.

**Test.** `TestABareNameKeepsItsPresetAndWaitsForNoTracker` and `TestANameWithoutItsTagTakesWhatWorksOffline`.
