# A saved conversation took disk that `headroom` should leave free

**Fixed.**

**Found by** an outside test of the engine.

**How it showed.** A first chat downloaded weights until the disk was down to its headroom, and then wrote 11 MB of context into that.

**Cause.** The free space was measured before the turn, and trusted after it. Chats at the same time were each told the same space.

**Fix.** The child asks for the file's exact size just before it writes. The parent sets that aside in the store, then measures, and keeps it set aside until the write ends. If the headroom is short for any other reason, trimming deletes saved conversations.

**Cost.** While a file is being written, its room counts twice. A conversation's new file must fit beside its old one.

**Test.** `TestAContextsRoomIsReservedAfterTheTurnsDownloadsAndUntilItIsWritten`, `TestAChatWithAnyModelBringsSavedContextsWithinTheSettings`, and the script `saved-context-eats-headroom`.
