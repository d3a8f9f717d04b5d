# A slice whose file was deleted before its sync failed the chat

**Fixed.**

**Found by** an outside test of the engines.

**How it showed.** The engine's process could not open the file, and the node found nothing wrong with it.

**Cause.** The store checked such a slice through the file that it still had open.

**Fix.** It looks for the name first.

**Test.** `TestAFileThatIsDeletedBeforeItsSyncIsNoticed`.
