# A model that the machine held as a donor ran offline only while `donate` was running

**Fixed.**

**Found by** an outside test of a volunteer's data.

**How it showed.** The chat failed with `no reachable holder of the manifest`.

**Cause.** The chatter took manifests only from a donor in its own process.

**Fix.** It reads a stopped donor's library too, and takes every version of the model from it. The donor's slices count when it chooses a version.

**Test.** `TestAModelThatAStoppedDonorHasWorksOffline`.
