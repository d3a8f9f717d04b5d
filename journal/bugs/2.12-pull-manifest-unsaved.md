# On a disk that had been full, `pull --all` succeeded without saving the manifest

**Fixed.**

**Found by** an outside test of a volunteer's data.

**How it showed.** The model did not work offline.

**Cause.** The failed write was only logged, and only a chat tried it again.

**Fix.** A pull, an import and a background pull end by checking the saved manifest and catalogue, and fail if they cannot write them.

**Test.** `TestPullAndImportSaveTheManifest`.
