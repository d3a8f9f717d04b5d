# A lowered `--saved-contexts` left all the old conversations on the disk

**Fixed.**

**Found by** an outside test of the engine.

**How it showed.** After a restart with 1MB in place of 100MB, and three chats, all 6.4 MB were still there.

**Cause.** Only the saving of a new file enforced the size, and it gave up first if that file was too large.

**Fix.** The chatter trims the folder itself, the least recently used first, whenever it loads a model or tends its cache. It also deletes the temporary file of a save that was killed, once that is ten minutes old.

**Cost.** None.

**Test.** `TestAChatWithAnyModelBringsSavedContextsWithinTheSettings`, and the script `lowered-saved-contexts-keeps-words`.
