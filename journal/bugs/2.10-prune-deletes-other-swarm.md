# `rm --withdrawn` deleted another swarm's models if that swarm's catalogue was damaged

**Fixed.**

**Found by** an outside test of a volunteer's data.

**How it showed.** Nothing had been withdrawn, and all of the model went.

**Cause.** It deleted every slice that no readable manifest named.

**Fix.** It deletes only slices that a retired manifest names. Other swarms' manifests protect their slices without a catalogue, and one that cannot be read stops the command. The listed and the retired versions are taken from one catalogue, so a new one that arrives meanwhile costs nothing.

**Cost.** Slices that no manifest names are now freed only by eviction.

**Test.** `TestPruneDeletesOnlyWhatARetiredManifestNames`.
