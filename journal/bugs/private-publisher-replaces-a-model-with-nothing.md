# A publisher who had once chatted in private replaced a model with one that nobody could fetch

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** `publish` succeeded, and newcomers got `no reachable holder`.

**Cause.** An import was taken to mean that the machine serves the file.

**Fix.** A private data folder is refused at once. And her program asks for the release only once a tracker knows a source for every slice. Otherwise the version stays staged.

**Cost.** Any other lack of a source takes 90 s to be reported.

**Test.** `TestAPublisherWhoseMachineUploadsNothingReplacesNothing`, and the script `private-publisher-replaces-a-model-with-nothing`.
