# On a slow link, `rm MODEL@OLD` still deleted the current version's weights

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** It exited 0, and the whole model had to be downloaded again.

**Cause.** A manifest that had not come within 5 s was left out of the reckoning.

**Fix.** The command waits for the manifest as a chat does, and without it deletes nothing.

**Cost.** Offline, and without that manifest, only `rm MODEL` frees the weights. The error says so.

**Test.** `TestAReplacedVersionStaysWhileTheNewManifestCannotBeHad`.
