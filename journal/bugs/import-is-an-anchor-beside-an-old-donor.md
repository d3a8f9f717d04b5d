# Beside a donor of 82c33128, an imported file was still an anchor

**Fixed.**

**Found by** an outside test of [the fix that made imports no anchors](imported-file-is-an-anchor.md).

**How it showed.** With the seed away, a donor left on an importer's proofs if either of them ran 82c33128. All 110 slices were lost when the imported file was deleted.

**Cause.** An older witness does not say where its copy lies, and an older asker ignores that. We had accepted both as a cost of upgrading.

**Fix.** The handshake gives the other end's version. An importer proves nothing from its import to an older asker. A proof from protocol 10 or 11, whose donors may have imports, is taken to be from one. 9144a3cb served no imports, so its donors are still anchors.

**Cost.** A trusted donor of 82c33128 is no anchor for an upgraded one, whose deletions then need the seed, the web server or another upgraded donor. With none of those, a repair that needs the room waits. An older donor cannot count an upgraded importer among an eviction's three witnesses. Two older donors behave as before.

**Test.** `TestNoImportPassesForAnAnchorBesideAnOlderDonor`, and the script of this name.
