# `export` replaced another model, if this one had once been published from that path

**Fixed.**

**Found by** an outside test of the fix.

**How it showed.** An operator wrote the next fine-tune over the published file, and exported the old version to that path. The fine-tune was gone.

**Cause.** [The new rule](../export-replaces-no-model.md) excused a file from which the version had been published, and knew that by its path alone.

**Fix.** That excuse is gone.

**Cost.** To mend a published file that has rotted, export to another name and rename it.

**Test.** `TestAnExportSparesAnotherModelsPublishedFile`
