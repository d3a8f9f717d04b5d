# Copying the tracker's catalogue over a lost one dropped a `publish` that was waiting for the seed

**Fixed.**

**Found by** a review of the operator's commands.

**How it showed.** The guide's remedy for a lost `operator/catalog.json` left the folder on the earlier version of a model, and no command said so.

**Cause.** That file was the only copy of the changes which the swarm had yet to hear of.

**Fix.** The folder keeps a second copy, `catalog.spare`, which the guide and the error now name first. If an older catalogue is put in place all the same, the folder counts as behind, and `catch-up` takes the spare copy.

**Cost.** Each change writes one more file.

**Test.** `TestTheSwarmsCatalogueInPlaceOfALostOneDropsNoPublish`.
