# An `import --copy` that was refused had already evicted an older version

**Fixed.**

**Found by** an outside test.

**How it showed.** A file served two versions of a model, and the cache had room for one. The command copied the listed version, which evicted the older one's downloaded slices, and then refused to go on.

**Cause.** The room for each version was checked only when its turn came.

**Fix.** If the chatter has a retired version of the model, the command first goes through all its steps without copying, which reads the file once more. If that ends in a refusal, it copies only what fits without an eviction. A file whose header is not the published one still has that header fetched first, which can evict that many bytes.

**Test.** `TestACopyThatIsRefusedForAnOlderVersionEvictsNothing`.
