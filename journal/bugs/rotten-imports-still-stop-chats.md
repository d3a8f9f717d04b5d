# Chats failed if a file that had been imported under several names rotted

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** One file had been imported under five names, and rotted with its size and time unchanged. Every chat failed with "the bytes do not match", although the seed was up.

**Cause.** Each failed read dropped only one import of a slice, and a chat gives up after four. [The earlier fix](stale-imports-still-stop-chats.md) went through the others only if their files had been written.

**Fix.** When an import of a slice fails, the store verifies the others in turn, until one is sound or none is left.

**Cost.** After such a failure, the sound import of that slice is read once more.

**Test.** `TestAnyNumberOfRottenImportsCostOnlyAFetch`.
