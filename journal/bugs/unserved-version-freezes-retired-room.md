# A model that reused a withdrawn name while the seed was down still kept the old copies from making way

**Fixed.**

**Found by** an outside test of the fixes to donors.

**How it showed.** After a death, 23 of 41 listed slices stayed at two copies beside three to six of each withdrawn one, and a lowered `disk` freed nothing.

**Cause.** [The first fix](unserved-model-freezes-retired-room.md) spared every retired version that had the name of the model whose manifest was missing.

**Fix.** It spares only the versions that this model has replaced. Such a replacement waits for the seed before it is announced, unlike a model that only reuses a name.

**Cost.** If the seed dies between announcing a replacement and sending its manifest to anybody, the replaced versions still give no room until it is back. They are then the only ones that anybody can run.

**Test.** `TestSpareRetiredCopiesMakeWayBesideAModelWhoseManifestNobodyHas`.
