# An operator's `export` destroyed another model's published file

**Fixed.**

**Found by** an outside search for lost data.

**How it showed.** An export of one model to the name of another's published file succeeded. No donor had that one yet, so it was gone.

**Cause.** An export asked only the chatter's imports who else used the file.

**Fix.** It also asks the operator's folder, and the seed's records of retired versions, and compares files and not paths. An export of a version over its own published file is still allowed, since that is how an operator mends one. See [the rule](../export-destinations.md).

**Test.** `TestAnExportSparesAnotherModelsPublishedFile`, and the script `export-writes-over-a-published-model`.
