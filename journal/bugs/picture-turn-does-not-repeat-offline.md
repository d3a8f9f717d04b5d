# A turn with a picture worked, but failed offline after a restart

**Fixed.**

**Found by** an outside test of the engine, and by another with a record of clients' requests.

**How it showed.** A user showed a picture, chatted with another model in a limited cache, and showed the picture again. That turn had no notice. After a restart it failed offline with `no reachable holder`.

**Cause.** The projector's slices were read once for each process of llama.cpp. Later turns neither touched, checked nor saved them.

**Fix.** Every turn with a picture pins the projector's slices and verifies them while it computes. If the whole turn fits the cache, it then fetches those that are gone and syncs them, or gives a notice. See [a turn acquires its projector](../a-turn-and-its-projector.md).

**Cost.** Each such turn reads the projector from the disk, beside its computing.

**Test.** `TestATurnWithAPictureSavesTheProjectorThatTheDiskHasLost`.
