# Among 4,096 models, a new donor spends 90 s of CPU on manifests, and repairs next to nothing meanwhile

**Open.**

**Found by** an outside test.

**Class.** Broken promise.

**Promise.** D4, which adds "up to 40 s for an idle donor"; G6, 4,096 models.

**Trigger.** Plain use, at the documented limit.

**How it shows.** A model of 2.6 MB with no copy reached a new donor after 65 and 53 s (2 of 2 runs; a fast machine may pass the bar of 50 s). With 4,096 models that `publish` had sliced, the donor took 4 slices in 60 s, and 1,281 by 80 s, once it had every manifest. That cost 100 s of CPU, so four minutes on a slow or shared core is likely. An empty tracker needs 100 to 125 s for the same.

**Control.** With 64 models, 7 s.

**Cause.** `Store.Add` in internal/model/metadata rebuilds and saves the whole state for each manifest, so the cost grows with the square of their number. `collectManifests` fetches them one by one, whatever is short of copies. New since 56a64e4b, which had 256 models.

**Suggested fix.** Add manifests in batches, or change the state in place. Fetch first those that an order names.

**Elsewhere.** A restored or second tracker, as above. The script signs its filler models into the catalogue itself, to save time.

**Test.** The script of this name in `test/outside/open` is expected to fail.
