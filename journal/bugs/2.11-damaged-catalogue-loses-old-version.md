# Fetching a damaged catalogue again deleted the manifest of a model that had been retired meanwhile

**Fixed.**

**Found by** an outside test of a volunteer's data.

**How it showed.** All the slices were on the disk, and the chat failed with `unknown model`.

**Cause.** That one file was the only proof that the operator had signed the manifest, and manifests without a proof were deleted.

**Fix.** Each manifest has a spare file with a second copy and a catalogue that lists it. Each new catalogue places the manifests that it finds in the folder, and deletes none. That also mends a damaged retirement record, and a damaged retired manifest.

**Cost.** Each new manifest costs one more synced file, which older builds ignore.

**Test.** `TestARetiredModelOutlivesAnyOneDamagedFile`.
