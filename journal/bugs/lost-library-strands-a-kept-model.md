# With its library lost, a kept model could be neither used nor deleted

**Fixed.**

**Found by** an outside test of ways to lose data.

**How it showed.** A kept model was withdrawn, and the chatter's `library` was lost. All its slices were intact and took their room, but `run`, `export` and `rm` said `unknown model`.

**Cause.** The record's manifest only protected the slices. Nothing gave it back to the library, and nobody serves a withdrawn version's.

**Fix.** [The record holds a proof](../kept-models.md#the-record): the manifest with a signed catalogue that lists it. At each start and each new catalogue, the library takes back what it lacks.

**What was tried.** Putting the bare manifest back was refuted on paper: whoever can write to the drive could plant a model.

**Cost.** Two files for each kept version, of the size of its manifest and the catalogue. A listed version's are written again with each catalogue.

**Test.** `TestAKeptModelOutlivesTheLossOfOtherFiles`, `TestAKeptModelRunsOfflineWithNothingButItsDrive`, `TestARecordBringsBackNoModelThatWasNeverReleased`
