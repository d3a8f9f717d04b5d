# After an upgrade to a release, pictures failed for whoever had installed the engine

**Fixed.**

**Found by** an outside test of the manual, followed to the letter.

**How it showed.** The chat said to run `kestrel engine install --pictures`, which needs the network, although the library lay beside the program.

**Cause.** The user's own folder of llama.cpp comes before the release's, and the library for pictures was looked for only there.

**Fix.** A folder that has the pinned build, but not that library, uses the release's. The user's folder still gives the rest, since it may have CUDA.

**Cost.** None.

**Test.** `TestAnInstalledEngineUsesTheReleasesLibraryForPictures`.
