# A seed that was cut off in the middle of a manifest kept others from being asked for it

**Fixed.**

**Found by** an outside test of the network's fixes.

**How it showed.** A seed's link was cut while it sent a manifest. The download waited for that seed, though others had the manifest.

**Cause.** Nobody else was asked for a manifest that was on its way, however long ago its last bytes had come.

**Fix.** A manifest that has stalled for 15 s no longer counts as on its way.

**Test.** `TestAManifestThatHasStalledDoesNotKeepOthersFromBeingAsked`.
