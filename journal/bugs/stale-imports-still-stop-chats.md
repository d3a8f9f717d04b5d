# Chats failed if four earlier imports led to a file that had been overwritten

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** Each new version had been downloaded over one name, and the last was not imported. Every chat failed with "the bytes do not match", although the seed was up.

**Cause.** Each failed read dropped only one import of a slice, and a chat gives up after four.

**Fix.** When an import fails, the store at once verifies each other import of that slice. The next try then finds a sound one, or fetches the slice. At first it did so only for files that had been written since, which [missed rot](rotten-imports-still-stop-chats.md).

**Test.** `TestAnyNumberOfOverwrittenImportsCostOnlyAFetch`.
