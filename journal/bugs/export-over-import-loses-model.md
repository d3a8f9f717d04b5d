# Exporting a model over the file that it was imported from left it unusable offline

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The export succeeded, and the next offline chat failed.

**Cause.** The list of imported slices kept the offsets of the old file.

**Fix.** The new file is imported in the old one's place. An export over the only copy of another model is refused.

**Test.** `TestAnExportOverAnImportedFileLosesNothing`.
