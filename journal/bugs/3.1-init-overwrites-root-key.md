# With the catalogue missing, `share` and `init` wrote over the root key

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** With `operator/catalog.json` gone, every command advised `kestrel init`. That, or a routine `kestrel share FILE`, replaced `root.pem` and said nothing.

**Cause.** A folder without a catalogue was taken for an empty one, and keys were saved by renaming over whatever was there.

**Fix.** No key is ever written over. A folder with keys or models but no catalogue is damaged, and the error says how to restore it. `init` saves its first catalogue under another name before its keys, so only an `init` that never finished can be repeated.

**Test.** `TestInitNeverWritesOverAKey`, `TestAnInterruptedInitCanBeRepeated`.
