# A `publish` whose last sync failed did not say that the model had been replaced

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** It exited 1 with only an I/O error, and chats got the new model.

**Cause.** An error after the catalogue's rename looked like one before it.

**Fix.** The error says that the change is signed and in effect, and nothing that the earlier catalogue needs is deleted.

**Test.** `TestAFileThatCannotReachItsDiskIsNotPublished`.
